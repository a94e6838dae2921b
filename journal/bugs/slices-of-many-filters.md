# Readers with distinct filters exhausted a server's heap

Found by an independent tester (a model).

## How it showed

One transaction within the size limit ended a replica that had 600 readers with distinct filters.

## Cause

`LiveTail` kept one encoded copy for each filter until the flush ended, outside every budget.

## Fix

At most one large copy is retained at a time.

## Test

`StreamMemoryTest.readersWithDistinctFiltersDoNotHoldOneCopyEach`, seen to fail without the fix.

## Cost

A large slice may be encoded more than once for equal filters. Not measured.
