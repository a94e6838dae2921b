# Commands that overlap in one directory

Found by an independent tester (a model).

## How it showed

Two overlapping restores kept 197 of 1,200 rows, with status 0. Two `cluster up` left pid files of dead processes. Two `cluster replace` overwrote each other's `cluster.yaml`.

## Cause

No command took a lock.

## Fix

Every command that writes the directory, or starts or stops its processes, holds a file lock and reads `cluster.yaml` under it. It waits instead of failing, since a lost
machine needs one `replace` for each server, and systemd starts its units together. A rolling restart holds that lock only while it stops and starts: it may be
waiting for the operator's `cluster start`. A second lock excludes other restarts, which could stop two servers of one shard.

A second tester (a model) found that a lock file which root had created kept the service user out. The file is now writable by whoever can enter its private directory.

## Test

`BackupTargetTest.commandWaitsForTheLockOfItsDirectory`.

## Cost

A paused or hung command blocks the others in its directory, `cluster down` included, until it is ended. They print what they wait for.
