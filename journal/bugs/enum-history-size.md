# A history of `ENUM` columns exhausted the heap

Found by an independent tester (a model).

## How it showed

Repeated changes of a table with 20 `ENUM` columns of 676 labels ended all three servers before error 1114.

## Cause

The history's budget charged 6 bytes for a label that occupies about 52.

## Fix

`TableDefinition.estimateHeapBytes` charges each label, and the history and the caches share that estimate.

## Test

`RetainedDefinitionsTest.historyOfEnumColumnsReachesItsLimit`, seen to fail without the fix.

## Cost

Such a history gets 1114 sooner, also if its versions share their columns in memory, and also just after an upgrade. Pruning makes space.
