# Changes of a Kafka connector's tables

Found by an independent tester (a model).

## How it showed

A table that returned under another glob kept its deleted rows. Changing `invoice` to `invoice*` and back failed the task. An added table got no rows if `accept.ddl.changes` matched it.

## Cause

The offset held digests of the globs, which can only be equal or different. Tables that were never sent shared one list with tables that DDL had changed.

## Fix

The offset holds the globs, and `GlobSet` decides containment and overlap. Unsent tables have a list of their own, which survives acceptance and narrowing.
Comparing existing tables instead was rejected: it misses a table that is dropped while deselected and created again later.

## Test

`TableSelectionTest`.

## Cost

Two globs that overlap only in names that no table has still fail the task.
