# Positions that plain copies reuse

Found by an independent tester (a model).

## How it showed

After all data directories were replaced with old copies, `--from POSITION` accepted a position of the lost log, and skipped rows.

## Cause

Both continuations elected their primary in the next term, and a position has no checksum.

## Fix

The first election after all three servers have restarted skips 0 to 999 terms at random. A jump by the clock, as in a restore, was rejected: routers take a gap of 100,000 for a restore, and exit.

## Test

`ElectionTest.restartsOfAllMembersChooseDifferentTerms`.

## Cost

Terms no longer count elections. Two continuations still share a term about once in 1,000 times, more often after many elections.

Servers now also [detect file copies](copied-directories-are-detected.md).
