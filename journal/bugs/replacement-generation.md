# A replacement with the running server's generation

Found by an independent tester (a model).

## How it showed

`cluster replace` in a copy of the `cluster init` directory, after a restore, gave the new server the generation of the old one. Nothing was fenced, two
processes acted as one member, and an acknowledged write was lost.

## Cause

The command added 1 to the generation in its own `cluster.yaml`.

## Fix

It asks both peers, which have stored the generation of every process that took part. Refusing when a peer is silent would have been simpler, but a lost
shard must be replaceable before its restore. So the generation is also at least the seconds since 2026. Only an equal generation is dangerous: a lower one
is fenced itself.

The first version used the clock, in minutes, only if a peer was silent. A second tester (a model) lost a write with it: a replacement that failed to start had reached no peer,
so the next got its generation. Two commands for one server on two machines within one second still would. Seconds overflow the number by which 0.4.0 compares two
replicas' generations; its reads worked with such a number.

## Test

`SeveralMachinesTest.replacementFromAnOutdatedClusterFileFencesTheRunningServer`, with answering and with paused peers, and `replacementDiffersFromOneThatNeverStarted`.

## Cost

One new request of the backup service. The command takes up to 2 s longer for each silent peer. A generation is no longer a count of replacements.
