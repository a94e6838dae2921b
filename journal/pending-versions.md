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

## Swaps that leave the definition equal

A statement on one shard required no version while the definition was equal. Until a swap was saved and in the router's view, it therefore went by
the old name of the sharding column, or by the rule of the other table. An unchanged table must not wait for replicas, the history or Raft.

| Option | Why not, or cost |
|---|---|
| A version only when a pin has become stale | A new connection, and the first use of a table, have no former pin. |
| A version for every pin | A call to a Schemalog server and a dump on demand, 10 ms, for 6% of all statements. A paused server would stall unchanged tables. |
| InnoDB's table id, or the counters of DDL statements | `innodb_tables` is a scan of all tables. `SHOW GLOBAL STATUS` takes 481 µs, and counts a statement when it begins. |
| `SHOW BINLOG EVENTS` beside each pin | Nothing while pins are warm, but a pin then reads up to 2 s of a busy log as rows. Not measured. |
| **A permanent dump for each process and shard, which keeps only DDL** | Chosen. One more dump thread on the primary, and one wake-up of ours, for each commit. |

`DdlTail` starts at a member's saved set. A pin reads `gtid_executed` in its own round trip, and holds once the tail has read that set, which it
mostly has: MySQL sends a transaction before it commits it. A table needs its version if DDL that was read may have removed its name or a column's,
and the request's view may lack that DDL. Whenever the tail cannot tell, the version decides, so the tail's failures cost only time.
It also removes the row changes from the set of a version's request, so a member opens a dump only for unsaved DDL.

**A second fault, which the new test found:** a router took the first reported provenance of a table as the usual one, and checked only the former
names of unusual ones. If the first report came after the swap, nothing was checked, for merged reads too.

**Wrong guess:** that an executor in a server can always start at its own member's saved set. In a fault run all three members restarted without a leader, and 18
requests on unchanged tables got 9001. Routers now keep a recent saved set, and offer it to an executor that doubts a table's names.

## A swap on a replica alone

The tail never gets a replica's own transactions, so it ignored them. A replica that had swapped two columns then answered under the wrong names.

| Option | Result |
|---|---|
| No reads from a replica with transactions of its own | Not built. One `FLUSH LOGS` would end its reads for good. |
| Each executor reads those transactions from the replica | Not built. After their purge and a restart it could not tell. |
| **Ignore only those that the leader's comparison has accepted** | Chosen. That result is in the shard's log. Until an executor has it, a new pin on that replica sends its statement to the next server. |

The same answer of the leader names the replicas that have skipped a change or changed values, which then serve no read.

## A swap that a server has not logged

No check can tell it from a harmless statement. Under `sql_log_bin = 0`, take `ALTER TABLE t CHANGE b a INT AFTER id, CHANGE a b INT, FORCE` and
`ALTER TABLE t FORCE`, which is what `OPTIMIZE LOCAL TABLE` runs. Both invalidate the sentinels and give a new InnoDB table id, and both leave the same definition, GTID set and binary log.
Only the rows differ, exactly as after an unlogged `UPDATE` that exchanges the two values, which renames nothing. So a check would need a trusted copy of the rows.
Refusing after every such invalidation would refuse each table after `FLUSH TABLES` or an eviction from the table cache, and would still miss a swap from before the first pin.
`acceptance/known-issues/replicas/unlogged_swap_is_not_noticed.py` compares the two states.

## A transaction on several shards

Each of its statements was checked on its own shard only. In a recorded history, 139 of 3,989 transactions changed `cash` on one shard, and on another the column or table that had taken that name.

| Option | Result |
|---|---|
| Require versions for every statement of a transaction | Not built. Transactions on one shard would then need a Schemalog server. |
| Compare the routers' views | Not built. They have no table identities, and lack unsaved swaps. |
| **Read the versions when a table reaches a second shard** | Chosen. The branches' metadata locks keep them. It costs one round of calls for each such table, which was not timed. |
