# A schema change record above Kafka's limit

Found by an independent tester (a model).

## How it showed

`start=earliest` failed with `RecordTooLargeException` on 1,000 MySQL tables.

## Cause

The first definitions are one statement, and a statement was one record.

## Fix

Above 1 MB, the text and the tables are divided among records, of which the last advances the offset.

## Test

`RecordFactoryTest.largeStatementIsSplitAndOnlyItsLastRecordAdvancesTheOffset`.

## Cost

None for smaller statements.
