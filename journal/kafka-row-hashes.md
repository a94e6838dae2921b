# Proving a cut-over's copy instead of assuming it

## Problem

Kafka sinks delete only by key, and a cut-over or `TRUNCATE` has no row events. The connector predicted from the copy's constraints whether `INSERT IGNORE` could drop a row, and compared
row counts of at most 200 tables afterwards. Without a count, or without the copy's creation in the log, it took the copy to be complete. So sinks silently kept omitted rows, and a new unique key failed the
task even if every row was copied. The copy's values were never looked at.

## Options

| Option | Result |
|---|---|
| Send the table again after every replacement, and compare a hash of its keys | Correct, but each gh-ost run would resend its table. Kept as the fallback. |
| Hash only the keys, and decide the values from the two definitions | Rejected on paper: it trusts a table's name. `UPDATE _t_new SET a = 30 - a` keeps every key and type. |
| A hash for each column, of key times value | Chosen. A dropped column leaves the others comparable, and a column that the sink fills has the sum of the keys times the default. It replaced the analysis of constraints, renames and column ids. |
| Scan the original when the copy is created | Rejected: a connector that lags finds the original already dropped. |
| Subscribe to the copies, and hash them as they fill | Rejected: the stream's "last row of the transaction" would often be a copy's row, which has no record. |

## Where the hashes are stored

| Option | Result |
|---|---|
| In the offset | 5,000 tables of 20 columns are about 900 KB, which a transaction writes at every poll. |
| In the shard, after the offset is committed | A crash in between loses a snapshot's hashes, and a restart must repeat the decisions about statements under properties that may have changed. |
| In the shard, before the offset, as generations | Chosen. A save precedes the offset after each statement and snapshot, so a restart rereads only rows. The superseded records are deleted once a later offset is committed. |

A task's first write deletes the generations after its offset, and makes the next save of an earlier task fail. An offset whose generation is missing is treated like one of 0.4.1.

## Decisions

- The check blocks the shard's records. The former one ran beside them, but a restart then had to carry it, and it failed only after the statement was sent.
- A wrong column sum costs a resend, never a failure, so conversions need no exact model: a changed column gets a random sum.
- A table that the connector has not sent whole is hashed from a snapshot whose rows are discarded. The sums are additive, so the shard's changes continue during that scan.
- A copy with more rows than the original also fails the task. A sum shows equality, not inclusion.
- A cut-over that 0.4.1 had not finished counting fails the task after the upgrade, since nothing else records that it was partial.
- A statement that changes rows without events, such as `DROP PARTITION`, takes the fallback too. Before, its only remedy turned off every check of the table.

## What went wrong

- The first version let a shard's later rows pass between a statement's save and the start of its resend. A mirror then briefly had a new row beside unfilled old ones. The resend now starts first.
- Rereading rows writes no record, so the task slept 20 ms after each 256 KB. It now sleeps 1 ms while it makes progress.

## Measurements

One shard, 300,000 inserts of five columns, `JsonConverter`, on four cores of a machine that other work saturated. Three alternating runs each:

| Connector | Rows/s | Worker CPU, µs a row |
|---|---|---|
| 0.4.1 without transactions | 23,600, 30,200, 20,900 | 48, 36, 46 |
| With hashes, without transactions | 24,900, 31,500, 20,600 | 47, 37, 52 |
| With hashes and transactions | 25,000, 24,500, 19,700 | 52, 54, 61 |

The hashes are within the noise. Transactions cost 5 to 17 µs a row.

One run with 5,000 tables of 20 columns on each of two shards, without Kafka: the first snapshot took 21 s, a restart 0.4 s, 5,000 `ALTER`s 48 s, and the import from the history 3.6 s. The field registry had 2.3 MB.

With pt-online-schema-change under concurrent writes, and a killed worker between two runs, no row was resent after adding a filled column, widening one, dropping one or converting the character set.
A nullable column with a default resent the table. A new unique key that dropped rows failed the task.

## Cost

One log entry for each statement on a selected table, and at most 20 records of changed tables a second. A task keeps 8 bytes for each column of each nonempty table of its shards.

## Tests

`ReplacementTest`; `KafkaUpgradeTest`.
