# Positions that plain copies reuse

Found by an independent tester (a model).

## How it showed

After all data directories were replaced with old copies, `--from POSITION` accepted a position of the lost log, and skipped rows.

## Cause

Both continuations elected their primary in the next term, and a position has no checksum.

## Fix

The first election after all three servers have restarted skips 0 to 999 terms at random. A jump by the clock, as in a restore, was rejected: routers of 0.4.0 take a gap of 100,000 for a restore, and reset their view.

## Test

`ElectionTest.restartsOfAllMembersChooseDifferentTerms`.

## Cost

Terms no longer count elections. Two continuations still share a term about once in 1,000 times, more often after many elections.

## Why a chance remains

A position is only a term and an index, and two starts from one copy know nothing of each other. Routers of 0.4.0 allow fewer than 100,000 next terms, so any choice among them,
by chance or by the clock, can repeat. A wider range would only lower the rate, and was not tried. A checkpoint has a checksum, and is refused.
