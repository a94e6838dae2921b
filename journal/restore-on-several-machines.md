# Restores that machines disagree about

Found by an independent tester (a model).

## How it showed

A server that was not restored brought the later entries back. Restored servers fenced each other if one machine had lost its disk or repeated an
interrupted restore. One refused handshake hid all running servers from `restore`.

## Cause

Each machine raised the generations by its own state: by one if it had data. The fence needs all machines to compute the same number, and a higher one than any
unrestored server has. No rule on local state gives both.

## Fix

We considered, by reasoning: always adding one, with a marker for an interrupted restore, which still fails for a machine set up from the `cluster init`
directory; and generations from the clock, with which restored machines fence each other.

On several machines the generation is now the greater of the file's and the backup's plus one, so repeating changes nothing. A marker file holds the
backup's last entry instead. Every start recovers, so the first election is unanimous, and a marked server votes for no later log. That needs no clock. It also
tells such a candidate to exit, but only if the candidate's last term is below the restore's. Otherwise the marked disk could be an old copy, which the fault model
tolerates, and must not end its peers.

A node counts as running if its address accepts a connection. That covers routers, paused processes, and other secrets or certificates.

## What a second tester found

An independent tester (a model) broke the first version three times.

- Generations that stay equal no longer fenced an old disk from before the second restore. If it had pruned past the restored log's end, it took every entry for one that it
  had pruned, served discarded rows, and acknowledged a write that was then lost. A follower now exits if the leader has a higher term at an index that it has pruned.
  `prunedDiskFromBeforeARestoreDoesNotRejoin` shows it.
- Servers of 0.4.0 leave the marker, which stopped their shard after the upgrade. A marker behind its own log is deleted (`BackupTargetTest`).
- One disk that returned to the moment before the first start stopped its shard, which we had accepted as a cost. A marked server now votes if both peers have entries of
  a term after its restore. To undo a restore, two of three machines must then be missed while the third one's clock is before their last restore.

A third tester (a model) let one restored disk join late. Its term was the highest, so it stopped both intact peers. A candidate now exits only at both peers' notices
(`restoredDiskThatJoinsLateCatchesUp`). If a repeated restore reaches only one of three stopped machines, the shard waits and none exits.
Routers still take the late disk's term for a restore, and exit.

## Test

`SeveralMachinesTest`: `unrestoredServerExitsAndCanBeRebuilt`, `machinesAgreeWhateverDataTheyHadAndHoweverOftenTheyAreRestored` and `restoreIsRefusedWhileANodeRunsThatCompletesNoHandshake`.

## Cost

One new file and one new replication message. `restore` is also refused if another program listens at a node's address.
