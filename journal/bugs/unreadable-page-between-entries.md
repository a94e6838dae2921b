# An unreadable page that two entries share ended its server

Found by an independent tester (a model).

## How it showed

The repair wrote one entry, and so a part of the page. Linux must read a page before it writes a part, so the write failed after every start. The fault was injected with a preloaded library.

## Cause

Repairs wrote whole records, not whole pages, and `LocalDisk` split large writes at unaligned offsets.

## Fix

An unreadable page at either end of the records is written whole, with zeros for the other records, which then fail their checksums and are repaired in turn. Large writes are split at page boundaries.

## Test

`SegmentLogTest.repairsAnUnreadablePageThatSeveralEntriesShare`, seen to fail without the fix.

## Cost

Up to four one-byte reads for each repair.
