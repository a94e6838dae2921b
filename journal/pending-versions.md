# Pending versions on MySQL

## Problem

`SHOW CREATE TABLE` does not show which column or table had which name, and the history has a change only once a replica has executed it. So:

- A table placed by a column waited from its `ALTER` until a replica had repeated it, and got 9001 after `query_timeout`.
- A read of several shards could mix two columns or tables whose swap leaves the definition equal.

## Options

| Source of the lineage | Why not, or cost |
|---|---|
| The leader's tailer | It reads a transaction only after the previous one is saved, so it has not seen the DDL. Reading ahead needs unbounded memory. |
| A second, permanent dump | Every write would pay for it, on each member that executes statements. |
| A dump from a GTID set, on demand | MySQL searches a file of up to 1 GiB for the start. Not measured. |
| **A dump from a byte offset, on demand** | Chosen. Each member notes each server's offset once a second. It needs no leader, and reads on by itself only while saving is behind. |

A request can require a *version*: the definition with its lineages, and the table's identity. The executor reads `gtid_executed` between the pin
and its sentinel, and a member applies the unsaved DDL in that set to its history. That happens once for each pin, and only for statements on
several shards and tables that have just changed. An offset is only a hint: an answer needs every transaction of the set to be saved or read.

## Results

With both replicas' appliers stopped and 60 MB of unsaved writes, on a busy machine, the first read after each of eight `ALTER`s took 135, 36, 34,
27, 27, 33, 60 and 30 ms, and the next 0.9 to 2.2 ms. Before, it failed after 10 s. The first read also pins twice and opens a connection for the dump.

`MergeRaceTest` with `-Dmerge.swaps=3000` swapped columns and tables on three shards in turn: 8,568 answers, 10,244 retryable refusals, none mixed.

## What went wrong

- **An outdated entry could refuse for ever.** A router remembered a pending version for as long as the view's definition was equal. After a change
  and its reversal the entry failed the route's check, so no executor ever corrected it. A refusal now drops the entry.
- **Wrong guess:** that a replica with an equal definition has the view's version. After a saved swap a lagging one answered under the old names.
  Requiring a version for each replica read would make unchanged tables depend on the history. Instead a request has the index of its table's last
  change, and a replica must have executed what the primary had when the executor first heard of that index. The primary answers meanwhile.
- The first fix covered only single shards, since merged reads require versions anyway. But the router's expected version was the old one too, and
  the lagging replicas of all shards agreed with it.

## What remains

A statement on one shard does not wait for the history if the definition is equal. So until it is saved, a swap of the sharding column's name that
also restores the columns' order routes by the old name.
