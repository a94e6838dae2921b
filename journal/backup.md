# Backup and restore

## Problem

The only backup was a copy of a stopped cluster. Restoring one reused terms and indexes, and a reader that resumed afterwards skipped rows.

## What to copy

| Option | Outcome |
|---|---|
| Copy `data/` with hard links | Needs a shell on every machine, and the last segment holds uncommitted entries. |
| A snapshot stream as JSON | Loses the history, column lineages, rollouts and request results, and gives new positions. |
| A fresh checkpoint of each shard, without the log | Smallest. But 256 checkpoints would be written at once to get one instant, and no consumer could resume. |
| The existing checkpoint and the committed log, page by page | Chosen. The server keeps no state, any member can continue the copy, and the files are a server's own. |

These were compared by reasoning, not measured.

## Which positions

Shards share no transactions, so any positions would do for rows. They do share rollouts, whose state is on shard 0.

- Shard 0 last: a rollout can be `done` while a shard lacks its change, and nothing would ever apply it.
- Shard 0 first: a shard can hold a change of a rollout that shard 0 has not created. The restored cluster issues that id again,
  and the shard takes the new statement for one that it has saved.
- Pausing rollouts would make a backup a writer, and an interrupted one would leave them paused.

So the other shards are read before and after shard 0, until no schema index has moved. This comes after the bulk copy, and takes a few
round trips. `ConsistentCutTest` shows that single reads are inconsistent in its model.

## Keeping the lost entries out

Entry checksums in stream checkpoints already detect a reused position, but `--from POSITION` and older checkpoints have none. A restored
shard therefore starts in a term that the original never had.

The first design stopped there. It is wrong on several machines: one that was not restored has the longest log, and wins the
election whatever the others' terms are. Restored servers now get a new generation, which is the existing fence for replaced servers.
That fence would also make a restored test copy stop the original's servers if it reached them, so a backup omits the nodes' secret.
