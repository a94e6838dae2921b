# Aggregates that exhaust a transaction

Found by an independent tester (a model).

## How it showed

After reads were recorded for each row, a read-only transaction got 9008 at its 810th `SUM`.

## Cause

Records that no row referred to any more stayed interned and charged.

## Fix

They are evicted whenever their count has doubled. The charge is the highest total so far.

## Test

`RepeatedAggregateTest`.

## Cost

One pass over at most 4,096 rows for every 256 or more records; not measured.
