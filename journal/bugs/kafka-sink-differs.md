# Kafka sinks that silently differ from their tables

Found by an independent tester (a model).

## How it showed

Rows of two MySQL shards with one key overwrote each other. `TRUNCATE` left its rows in the sink. A zero date became 1970-01-01. An added `TEXT` column with a default stayed NULL.

## Cause

The connector copied Debezium's format for one database, and left everything that DDL does to rows to the sink, which the documented sink does not do.

## Fix

- Keys of several MySQL shards include the shard. The offsets record that, so an existing connector keeps its keys.
- After DDL that gives rows new values, a second reader takes a snapshot of those tables. The first stops at its position while the rows are sent. The offset lists the tables
  until then, so a restart repeats it. Refusing was rejected, since adding a column with a default is everyday use. A glob that is added to `tables` uses the same path.
- DDL that removes rows fails the task. Tombstones would need the former keys, which no server has any more, and Debezium's truncate record would remove every shard's rows.
- A zero date is null. Other invalid dates fail the task, since null would lose their year.

A re-added column needs the memory of its drop. Only the column's name is stored, not its table: a needless snapshot is cheaper than 5,000 entries in every offset.

## What a second tester found

An independent tester (a model) found ten faults in the first version. `DdlEffectsTest` and `MysqlKafkaTest` show the fixed ones.

| Fault | Fix |
|---|---|
| The sink fills a new column with the default of its first record, which a later statement may have changed, and it drops backslashes. | Such a change, or such a default, sends the rows again. |
| A cut-over can drop duplicates, replace NULL, or reuse a column's name, even in the key. | Unique keys, nullability and the copy's renames are compared. |
| Deleting the offsets silently added the shard to the keys. | Refused until the property is explicit. |
| A snapshot that could not start stalled the shard; one that was refused failed every restart. | Changes wait 2 s, doubling after each snapshot that came too late. Accepting or deselecting the table ends it. |
| A table that was selected again kept its deleted rows. | [It fails the task](kafka-table-selection.md). |
| Offsets of 0.4.0 do not say which globs are new. The JDBC sink never widens a column. | See [the properties](kafka-former-properties.md) and [the sink's types](kafka-sink-types.md). |

## Test

`KafkaDdlTest`, `MysqlKafkaTest.rowsOfTwoShardsWithOneKeyAreBothMirroredAndAZeroDateIsNull` and `ColumnSchemaTest`.

## Cost

Such DDL sends the whole table again, and the shard's other records wait for it. Offsets have four more fields, of up to about 35 KB for former names. Three new properties opt out.
