# A truncated table with another identity

Found by an independent tester (a model).

## How it showed

After `TRUNCATE` on one shard, the check for swapped tables refused reads for ever, or missed a swap.

## Cause

The trace of a table's origin ended at its new id.

## Fix

It continues through the truncation. A rotation of three tables is still not detected.

## Test

`TableSwapTest.truncatedTableKeepsItsIdentity`.

## Cost

None.
