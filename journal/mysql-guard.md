# The guard on unmodified MySQL

## Problem

A statement may run only on the structure that it was planned against. The history trails MySQL, and misses DDL under `sql_log_bin=0`, so a
comparison with it proves nothing. The check has to come from the executing server, while the statement runs.

## Options

A prototype raced eight workers against 3,000 swaps of column names and tables, on MySQL 8.4.2. The costs are mysqld's added CPU for a text
statement that takes 47 µs (read) or 188 µs (write without fsync).

| Guard | Wrong reads | Read, µs | Write, µs | Result |
|---|---|---|---|---|
| None | 826,430 | | | |
| A sentinel that cannot be prepared again | 0 | +15 | +64 | Chosen |
| GTID set of the reply, and a binary log tail | 0 | +0 | +129 | Needs a tail on every server, and misses unlogged DDL |
| `SHOW CREATE TABLE` in the statement's transaction | 0 | +100 | +217 | Needs only metadata locks; the fallback |
| Result metadata | | | | Equal after a swap of names, and writes have none |
| A lease on the metadata lock | | | | DDL finished 8 ms after the lease's connection ended |

The sentinel is `SELECT 1 FROM "t" WHERE 1 = NOT 1`, prepared under `ANSI_QUOTES,HIGH_NOT_PRECEDENCE`. After DDL, MySQL parses it again under the
session's mode, and fails with 1064. No manual promises that, so each new connection tests it. If the test fails,
every statement runs in a transaction, and pins its tables afresh after it has taken their metadata locks. `GuardRaceTest` races that form too.

## The executor

Commit 94b91330 is the first executor. It chooses the simplest form that is right, and none of these choices has been timed yet.

| Choice | Reason | Known cost |
|---|---|---|
| No multi-statements: `BEGIN` and the sentinels, the statement, and `COMMIT` are three round trips. | The client's text is never concatenated, so a trailing comment cannot swallow a `COMMIT`. Any failure before the third has no effect, and can be retried. | Two more round trips for a write. |
| A read is followed by its sentinels, and held until they succeed. Above 256 KiB it is repeated in a transaction, where they come first. | One round trip and one extra statement. | The first large result of a table in a minute runs twice, and loses its connection. |
| A connection keeps one account and one set of session variables for life. | No state can leak, and `init_connect` values survive. Resetting would also drop the pins. | Many distinct settings replace idle connections. |
| Confirmations poll `SHOW REPLICA STATUS`, one poll at a time for all waiting statements. | One mechanism answers both "still receiving from this primary" and "has this GTID", and needs no performance schema. | Polling, where `WAIT_FOR_EXECUTED_GTID_SET` would block. |
| A write commits only after its primary is confirmed. | A deposed primary gets no errant transaction, and the client gets a retryable error instead of 9005. | Row locks are held for up to one poll. |
| Writes beside a table that is not InnoDB are refused. | A rollback must undo them. | |

`GuardRaceTest` repeats the race through the executor, with text and prepared statements, transactions and replica reads. With
`-Dguard.swaps=3000` it accepted 14,147 statements, with no wrong read or row. Its control without the guard finds wrong reads within 20 swaps.

**Wrong guess:** that the definition in a refusal can be planned on. It has no lineage, so after a swap of names the placement would follow the
wrong column. A router uses it only where no sharding column decides the shard, and otherwise a [pending version](pending-versions.md).

## Cheaper sentinels

| Change | Reason |
|---|---|
| A sentinel is a binary `DO (SELECT ...)` | No text to parse, and 11 bytes of reply instead of 50. In a noisy microbenchmark it cost about as much as a ping, 10 to 20 µs, against 20 to 30 as `EXECUTE`. |
| A frequent prepared read gets the prefix `WITH schemalog_guard AS (SELECT 1 = NOT 1)`, and is prepared under `HIGH_NOT_PRECEDENCE` | It is then its own sentinel, at no measurable cost. One success with ordinary sentinels behind it ties it to a definition. A text with `NOT` or a hint is left alone. |
| A pin takes four statements instead of five, and a table's text is parsed once for its shape | Pins are frequent with thousands of tables. |

**Failed:** a sentinel whose table is only in an unused common table expression. MySQL never opens that table, and it still succeeded after DDL.
A write still takes three round trips: a multi-statement would save one, but only for text, and would let a lexer's mistake run a second statement.

## What a tester found

Four fault runs recorded 226,630 operations through routers, with no lost or repeated write and no stale primary read. Two guesses were wrong:

- **That `Seconds_Behind_Source` bounds a replica's age.** It was 0 on a rebuilt, empty replica, which then failed 1,329 of 7,284 reads and missed rows in 3.
  A replica now serves only if it has executed what the primary had at most `max_replica_lag` ago.
- **That 16 statements a table protect 128 connections.** Twelve blocked tables took them all. A table now gets a sixth of the free connections.
  That still ends at a few dozen blocked tables, and transactions that block after their first statement are not limited.
