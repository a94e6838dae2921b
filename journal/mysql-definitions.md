# Definitions and rows from MySQL's binary log

The binary log has DDL as text and rows without names. The history needs the exact definition after each statement, and consumers need
rows in the codec that they already read. No stand-in format was to change.

## Where definitions come from

| Option | Why not |
|---|---|
| Query MySQL after each statement | The answer is from a later position whenever the tailer lags, and is lost with a failover. |
| Replay DDL on a private `mysqld` | Exact, but it puts a 150 MB server beside each of 768 members. Not built. |
| Table maps alone | They have no defaults, indexes or foreign keys, and arrive only with a row. |
| **The offline resolver, with the logged session, checked by each table map** | Chosen. |

The resolver already followed MySQL's column and index rules. It dropped generated columns, foreign keys, checks and visibility, which it now
records. The server is asked only what the log cannot say: time zone conversions, character set tables, which engines exist, and whether
an index of unknown origin survived.

## What the seeded test found

It compares with `information_schema`, with a fresh `SHOW CREATE TABLE`, and a mirror with the tables, after every statement. Its first 40
seeds failed 28 times.

- `CREATE TABLE ... SELECT` and a table with a generated key are logged as the server's own text, with backslash escapes even under
  `NO_BACKSLASH_ESCAPES`. Under `ANSI` that text has no table options, so replicas get another table than the primary. That stops a shard.
- `CONVERT TO CHARACTER SET` keeps the bytes of `ENUM` labels: `é` becomes `Ã©`, or invalid. Also a stop.
- The hidden column of a functional index is not always last.
- A generated key stays first whatever `FIRST` says. A label loses the characters that its set lacks.
- An unchanged JSON column in a partial update is a patch of no operations, whose base can be empty.
- An added index can take the name of the foreign key's index that it displaces, so asking for that name alone was wrong.
- The stand-in's conversions of `FLOAT` to text, and of text to `BIT` and `JSON`, are not always MySQL's. Those are now marked as unlogged.

Five findings were taken out of the generator, and are limits in the manual, because the log does not determine them or only MySQL's optimizer
does: constants in expressions are rewritten to the column's type (`n <> 77` becomes `n <> 1977` for a `YEAR`); a query's table keeps other
defaults than it logs; `explicit_defaults_for_timestamp` is not logged for every statement that it affects; keys are shortened by row format;
a table copy outside strict mode sets invalid dates to zero.

A wrong guess: rollbacks to savepoints were implemented in the spool. With GTID consistency and row format, three attempts could not make
MySQL log one, so the code was deleted (last in 5ee56f8), and such an event stops the shard.

## Rows

- Zero dates take day numbers below every real date, so the codec and its fast paths are unchanged.
- Java lacks several of MySQL's character sets and maps others differently. Pages of 256 codes are fetched from the server on first use.
- A transaction is spooled and checked whole, and then logged in parts of 1 MiB. A new leader skips by row count, since another server divides
  rows into other events. Each part lists the tables of later parts, so a filtered reader still sees one last row.
- A prepared XA transaction is not logged. Its GTID is left out of the resume set, so MySQL sends its rows again.
- A statement that changes rows without events could have stopped the shard. A monthly `DROP PARTITION` would then cost every reader a
  snapshot, so only that table's readers are refused.

## Snapshots

`FLUSH TABLES WITH READ LOCK` waits for every long query, including another snapshot's, and blocks the table meanwhile. `LOCK TABLES ... READ`
on a second connection waits only for writers. A read view does not cover definitions: an instant swap of two column names would return
mislabelled values with no error. So tables are locked against DDL in groups, and the log is checked for changes before a group is read.
Locking all tables for the whole snapshot would stall the replica, and its queries, at the first DDL.

## CPU beside Debezium

At a load average of 45 to 130 on 32 cores, 3 million rows cost 22.8 µs each against Debezium's 40.2 and 39.6: 19.2 in the nodes and 3.6 in the
consumer. The members' optimizing compiler was waiting for idle cores, which protects queries that they do not answer. Without that gate the
tailer's thread fell from 8.3 to 2.4 s, but compiling took 18 s, so this run gained almost nothing (22.0 and 22.4 µs). The gate stays off, since a
member runs for longer. Of the nodes' 61 s in that run, about 26 are compilers, 7 the router's start, 12 the event loops and 5 the
collector. The 60-consumer and one-row figures are from before that change. Not tried: a warm measurement, a larger young generation, and
several transactions in one log entry, which one-row transactions need.

## Found by a review

- An update of a primary key was one event, so a consumer that upserts by key kept the old row. The decoder now splits it, as the stand-in
  does, and the connector's own split is deleted.
- A table copy outside strict mode zeroes invalid dates. Marking every such `ALTER TABLE` would refuse the readers of most tables at each
  added column, wherever `sql_mode` is empty. So only the forms that can copy are marked. For the others, see below.
- Routers answered `information_schema` without foreign keys, checks, engines and views. It is refused now; MySQL has the answer.
- `schema diff --repair` had never run on MySQL. It crashed on a functional index, rebuilt each foreign key's index, and assumed `utf8mb4`.
  Afterwards, MySQL refused one statement in the repairs of 29 random drifts: it dropped a column that an unrepaired foreign key referenced.

## Table copies that the log does not show

`old_alter_table=ON` makes every `ALTER TABLE` copy. `OPTIMIZE TABLE` copies with that setting or a `FULLTEXT` index, and zeroes invalid
dates even in strict mode, so that case needed no unusual setting. Five such scripts left a wrong mirror.

| Option | Result |
|---|---|
| Read it from the event | The events of an instant and a copying statement differ only in their text. The time zone is logged after a copy of a valid `DATETIME`, but not of a `DATE`. |
| Mark every statement that might copy | Each `OPTIMIZE TABLE`, and each `ALTER TABLE` outside strict mode, would refuse readers. |
| Ask the server for the setting | The session is gone. |
| **Look for the effect** | Chosen. A table without a zero date has lost none, or has had that row written again since. The scan stops at 2 million rows for each second that the statement took, since a larger table was not copied. |

Limits: a table that holds zero dates anyway is marked although it may not have been copied. If the leader lags and the zeroed row is
written again meanwhile, that event's `before` has the zero date; a mirror by key is right afterwards.

## A recreated index

`DROP INDEX k, ADD KEY k (n)` left an invisible index invisible. The first guess was that MySQL keeps the old index unless it rebuilds the
table. In fact it ignores the whole statement when it finds nothing else to do, and any other clause makes the new visibility apply.

## Text that is not UTF-8

- `ucs2` accepts surrogates, and MySQL converts each to three bytes, also into `utf8mb4` columns. The binary log's decoder gave U+FFFD and
  swallowed the next character, while a snapshot wrote invalid UTF-8. Fields now keep the three bytes, and readers decode them.
- A binary `ENUM` label was expected to stream as U+FFFD. A hexadecimal one already stopped the shard. A string in a `latin1` connection
  did not: it was recorded as other text than MySQL stores.
- The cache of gb18030 could reach 158,760 pages, each fetched by a query. Its supplementary codes are linear, so they are computed.
