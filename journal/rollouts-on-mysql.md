# Rollouts on MySQL

A stand-in shard logs a change and thereby applies it. MySQL applies it first, may lose it in a failover, and tells the tracker only
through the binary log. The driver, its lease and its fences stay as they are; the shard's leader executes the statements.

## Exactly once

| Option | Result |
|---|---|
| A GTID derived from the change id, the first plan | Rejected by reasoning, and not built. If the statement commits only on a lost primary and runs again on the next, two different transactions have one GTID. The old primary then shows no errant transaction to the user's tooling, has the change at another point among its writes, and would count towards our majority. It also needs a privilege that can forge any GTID. |
| A comment with the change id | Tried: MySQL logs `DROP TABLE` as its own text, without the comment. It also alters the user's text. |
| A GTID tag | Not tried. One tag identifies no statement, and one for each statement grows `gtid_executed` for ever. |
| An attempt in the shard's log | Chosen. |

Each statement has its own connection. Before it is sent, the leader logs the server's UUID, the connection id and a start time, which
`SET timestamp` fixes. A Query event has all three, also in a promoted replica's log, so any later leader can attribute it. The time
matters because a restarted server reuses connection ids. Logging the attempt is also the moment at which the fence is checked.

An attempt ends when its connection is gone (it holds a named lock) or its server is replaced, and the log has then reached the primary's
`gtid_executed`. After that, the statement is in the log or never will be. Only then does it run again, or does a pause return.

| Case | Handling |
|---|---|
| Committed only on the lost primary | An ordinary errant transaction there. It runs again on the new primary. |
| Still running from an earlier leader or driver | It finishes, and is attributed. Killing it could waste hours. |
| A deposed leader that has not sent it yet | Its connection counts as running, until `wait_timeout` closes it after 5 s. |
| No effect on the definition, as `ADD PARTITION` | Logged as an equal, new version, since repeating it would add more partitions. |
| `cluster resync` while an attempt is open | The outcome is unknown, so the shard fails. |
| A former primary that restarts writable | Not used: the primary must have a connected replica. |

The history's id is `r42.0 gtid=...`. Readers combine shards by change id, which the first version broke; they now get the first part.

## Other DDL between the check and the statement

A rollout's text applies to whatever definition it meets, as on a stand-in, and the history resolves what MySQL logged. A revert's text is
derived from definitions, so it runs under `LOCK INSTANCE FOR BACKUP`, whose holder can still run DDL. Doing that for every statement
would block an application's `TRUNCATE` of other tables for as long as an index takes.

A revert needs one statement for each table, with `RENAME TO` as a clause. Otherwise it is refused and prints the statements, because a
half-undone table would look like a later change to the next plan.

MySQL cannot check values atomically with an online `ALTER`. So the table is locked, scanned and changed, and the connection is killed
after 3 s. Reverting an unwritten column of a very large table therefore needs `--allow-breaking`, as does one whose undo rebuilds it slowly.

`SeededRevertTest` reverts random DDL on a real server. Its first 50 seeds found a silent fault: MySQL treats dropping and adding an equal
index as no change, so reverting `ALTER INDEX ... INVISIBLE` left the index invisible. With `ALTER INDEX`, 60 seeds gave 1,161 restored,
208 refused for their values, 57 conflicts, and 54 that MySQL refused for their rows, such as a restored unique column. The test ignores
what the history does not keep: `ON DELETE RESTRICT`, and a spatial column's dropped default.

## Metadata locks

A waiting `ALTER` blocks every later query of its table, and `lock_wait_timeout` is at least 1 s. So a second connection kills a statement
that starts by waiting. Behind a 45 s transaction, a reader's stalls were 107, 112, 110, 999, 113, 111, 108 and 999 ms; with the timeout alone,
each would be 1 s. The full wait of every fourth attempt is for tables whose transactions always overlap.

## Cost

One run on one shard of three local servers, on a machine with a load average of about 50: 500 instant `ADD COLUMN` statements took 6.1 s
from a plain client, 21.8 s as a rollout and 27.2 s to revert. A connection and a log entry for each statement are the likely difference;
it was not profiled. One attempt for a whole batch would need a fragile match of events to statements.

## The fault test

`MysqlRolloutFaultTest` uses an unnamed index, which MySQL would add any number of times, and counts it in every server's binary log.
Its first load, 800 writes/s, was more than the replicas could apply on two shared cores, so it timed out there. The rate now follows the core count.

Without the wait for a running attempt, shard 1 executed its statement a second time, and the test failed by a timeout before it counted.
That run also showed that shard 0 did not test what it claimed: `ReplicaSet.failOver` changes the source while both replication threads are stopped,
which discards the relay log. The test now lets the replicas apply it first, so that the statement is attributed from a promoted replica's log.

## What a review found

- The check knew only what stand-in tables have. `ENGINE=BLACKHOLE`, and `MODIFY` to a generated column, discarded stored values without
  `--allow-breaking`. `MysqlEffects` now covers each property that only MySQL has.
- After a failover with a live former primary, the statement ran on there for 16 s, held up `super_read_only`, and committed an errant GTID.
  Ending an attempt now kills it there. MySQL notices a kill after each row of a copy, but one in-place build of a functional index
  ignored it for six minutes.
- Leaving overflows to strict mode lost no value, but failed a revert on one shard after others had run it. The check before a revert now
  looks for them too, without a lock, and ignores a timeout. Dates, character sets and duplicates are still left to MySQL.
- Under `LOCK TABLES`, adding a foreign key needs a lock on its parent (error 1100).
