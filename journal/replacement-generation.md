# A replacement with the running server's generation

Found by an independent tester (a model).

## How it showed

`cluster replace` in a copy of the `cluster init` directory, after a restore, gave the new server the generation of the old one. Nothing was fenced, two
processes acted as one member, and an acknowledged write was lost.

## Cause

The command added 1 to the generation in its own `cluster.yaml`.

## Fix

It asks both peers, which have stored the generation of every process that took part. Refusing when a peer is silent would have been simpler, but a lost
shard must be replaceable before its restore. So the generation is then at least the minutes since 2026. Only an equal generation is dangerous: a lower one
is fenced itself. Seconds would overflow the number in which 0.4.0 compares two replicas' generations.

Left: two commands for one server, in different directories, choose the same generation if neither replacement has reached a peer yet.

## Test

`SeveralMachinesTest.replacementFromAnOutdatedClusterFileFencesTheRunningServer`, with answering and with paused peers.

## Cost

One new request of the backup service. The command takes up to 2 s longer for each silent peer. A generation is no longer a count of replacements.
