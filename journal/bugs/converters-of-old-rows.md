# Converters of pruned changes exhausted the heap

Found by an independent tester (a model).

## How it showed

Adding and dropping columns of wide tables ended the servers, although the history was pruned.

## Cause

While one row kept an old format, `ConverterChain` retained every later converter with its definitions.

## Fix

Changes between which no row was written share one link. A table's old rows are rewritten once its chain has eight links and exceeds the table's share of 1/8 of the storage budget.

## Test

`RetainedDefinitionsTest.oldRowsReleaseTheDefinitionsOfPrunedChanges`, seen to fail without the fix. `ManyVersionsTest` compares the converted values.

## Cost

Background rewrites of tables with many row formats. Not measured.
