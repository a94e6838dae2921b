# Online table copies on MySQL

## Problem

Widening a column of 2 million rows blocked writes for 51 s, and could not be cancelled. Behind one open transaction the finished copy was discarded and repeated:
writes were blocked for 92 s of 101. pt-online-schema-change worked outside a rollout, but its cut-over made consumers rebuild.

## Which statements need a copy

| Option | Result |
|---|---|
| The prediction of the `innodb` module | It lacks the row format and the count of instant changes, and has been wrong before (`bugs/unpredicted-table-copies.md`). |
| Only a trial on an empty copy | Would make every instant `ADD COLUMN` need the scratch database's grants, and wait for backups. |
| **The real statement with `LOCK=NONE`; the trial only for the check** | Chosen. MySQL refuses at once, after it has checked the client's privileges. An instant change stays instant. |

The prediction remains for `schema check`, for the notes on small tables, for what the binary log does not say, and as the check's fallback. None of it could be deleted.
"Small" counts rows with `LIMIT`, since the statistics of a table that was just loaded can be far too low.

## One statement for readers

| Option | Result |
|---|---|
| A shadow table with a reserved name in the followed database | Not built. The first definitions, snapshots, drift, replica comparison and `information_schema` would each need an exemption, and checks would need other names. |
| **Two databases of its own** | Chosen. Everything ignores other databases already. A second one takes the former table, whose checks have the same names. |

The `RENAME TABLE` has the statement in a comment, and `LoggedStatement` replaces the one with the other. So the history, pending versions and the lookahead need nothing more, on any server's log.
MySQL moves no table with triggers to another database, so they are dropped under the same `LOCK TABLES`. A crash between the two loses the copy, and no row.

## What is left to the tool

Only the chunks. These parts of it were rejected after reading its source, not by a failing test:

| Its part | Fault |
|---|---|
| `REPLACE` triggers | A duplicate in a new unique key deletes the other row silently, also after any verification. A value that does not fit fails the application's write. A `DELETE` of a row that is not copied yet locks a gap. |
| `LOCK IN SHARE MODE` | A chunk that waits holds its other rows, and InnoDB picks the smaller transaction, the application's, as a deadlock's victim. It is now `NOWAIT`, with a quarter of the rows after a conflict. |
| Its DDL | `lock_wait_timeout` is at least 1 s. |
| Its lag check | Needs replica discovery or further logins. Each chunk now waits for a line from the leader, so the tool also ends with its JVM. |

The price is a plugin that replaces five of its functions, tested only with version 3.2.1. It refuses a version that lacks one.

A transaction whose snapshot precedes the complete copy would read the new table as it was then, without error 1412. So the cut-over waits for those.

## What failed

- **Throttling at 1 s of lag, as the tool does.** A routed write waits for a replica, so every write took as long as the lag. On 10 million rows, 8 writers at 400 writes/s fell 238 s behind in a copy of 430 s.
- **The verification passed wrong values.** An independent tester (a model) found that `INSERT ... SELECT` stores the number 1 in `ENUM('3','2','1')` as `'3'`, where `ALTER TABLE` gives `'1'`, and `<=>` calls that equal.
  `FLOAT` to text differs too. Conversions are now an allow-list, and `CopyConversionTest` compares each with `ALTER TABLE`. Its first run found `ZEROFILL` to text.
- **Wrong guess:** that a handler for `SQLEXCEPTION` gets every error. 1265 has a warning's SQLSTATE, so a value that was too long failed the application's write.
- `table_rows` was 0 for 200,000 rows whose statistics had not been computed again, so the progress stood at 99%. The rows are now counted first, which is one more scan.
- An `AUTO_INCREMENT` value that was raised during the copy was lost. It is now taken under the cut-over's lock.
- **Wrong guess:** that `SET_ANY_DEFINER` lets an account create a trigger. With a binary log, 8.4 wants `SUPER` or `log_bin_trust_function_creators`.
- Comparing the texts of `SHOW CREATE TABLE` refused a table with checks, since any `ALTER TABLE` adds `TABLESPACE innodb_system` to it.

## Write latency

`benchmarks/mysql/online_copy.py` at 400 writes/s, on 3 cores of a machine with a load average of 80 to 100, with the data in memory. One run each.

| Throttle | Rows | Writers | Write p50 | p99 | Longest | Copy |
|---|---|---|---|---|---|---|
| 1 s of lag, chunks of 0.1 s | 10 million | 8 | 200 s | 237 s | 238 s | 430 s |
| Each chunk waits until the last is saved | 1 million | 8 | 60 ms | 767 ms | 1,092 ms | 64 s |
| That, with chunks of 0.05 s | 1 million | 32 | 9 ms | 140 ms | 286 ms | 73 s |

The last row changed the benchmark too: it got a warm-up and more connections, since 8 could not keep the rate after a slow write. So it does not show what the smaller chunks gain alone.

With those settings, two runs on 10 million rows missed the goal of 1 s; `docs/performance.md` has their figures. A test suite ran on the same cores during both.
The second was sampled every 2 s: while writes were slow, under 0.4 of the 3 cores was idle, the benchmark's processes got as little as 1.4, and the replicas were a few inserts behind.
That suggests a shortage of CPU and not a lock, but no run on idle cores has confirmed it. The throttle does not react to such a shortage, except through slower saving.

## Runs on overloaded cores

Three `mysqld`, with their data in memory, the cluster and the writers ran on 3 cores of an overloaded machine of 32, and other work also ran on those 3.

| Run | Load average | Copy | Write p50 | p99 | Longest write | `cancel`, with its JVM's start |
|---|---|---|---|---|---|---|
| 10 million rows | 45 to 134 | 825 s | 20 ms | 2.9 s | 5.8 s | 1.9 s |
| 10 million rows, stopped at 48% | 67 to 159 | 481 s | 45 ms | 8.5 s | 11 s | 1.8 s |
| 1 million rows | 80 to 90 | 73 s | 9 ms | 140 ms | 286 ms | 2.5 s |

Without a rollout, the longest write took 126, 169 and 41 ms. No write failed or was lost. The goal that no write waits 1 s is missed in both large runs.
In the second, the 3 cores were saturated whenever writes were slow. No run had cores of its own. On 20 idle cores, the longest write took 152 ms (`docs/performance.md`).
