# A restored disk that joined late ended the routers

Found by an independent tester (a model).

## How it showed

Three machines were restored in turn, and the last first started with an empty volume. When its restored disk joined, every router exited.

## Cause

Each machine takes its start term from its own clock. The late disk raised the shard's term by millions, which routers take for another restore.

## Fix

A restored member that has never voted or followed gives up its start term if both peers report terms from after a restore. Routers ignore the high term of a recovering server while another server of the shard serves.

## Test

`SeveralMachinesTest.restoredDiskThatJoinsLateCatchesUp` also writes and reads through the router, and was seen to fail without the fix.

## Cost

None seen. A peer that restarts at the same moment can still adopt the high term; the routers then exit, and lose nothing.
