# Values that the JDBC sink altered

Found by an independent tester (a model).

## How it showed

The sink reversed the bytes of a `BIT(16)`, and rounded the values of a widened `DECIMAL`.

## Cause

The records were right. Debezium's sink 3.2 binds the little-endian bytes unchanged, and the sink never alters a column.

## Fix

The manual and the tests use the sink 3.6, which converts `BIT`. A type change that the former column would round fails the task, unless `accept.type.changes` names the table.

The sink also merges keys that differ only in case, since it creates columns in its database's collation. A record cannot name a collation, so the manual asks for a binary one.

## Test

`MysqlKafkaTest.sinkStoresTheSameValuesFromASnapshotAndFromTheBinaryLog` and `DdlEffectsTest.typeThatASinksColumnWouldRoundFails`.

## Cost

Such DDL stops the task until an operator accepts it, also if no sink would round.

## A failed attempt for case-sensitive keys

With `__debezium.source.column.type=BYTES` on a text key, the sink kept `aB3` and `Ab3` apart, but as binary strings, so its clients got bytes instead of text. The parameter also changes
every serialized key. The sink 3.6 reads no collation from a record, and refusing such tables would stop sinks that are right.
