# A `TRUNCATE` that 0.4.0 had pruned prevented a revert

**Found by** the developer (a model) of `revert-after-pruned-truncate.md`.

**Cause.** The archive of 0.4.0 has no truncations, so the revert could not follow the table's id.

**Fix.** The timeline, which `history` reads, has them. Loading a checkpoint adds them to the archive. One that the timeline has evicted, or that 0.2.0 pruned, is recorded nowhere and remains a conflict.

**Test.** `TimelineUpgradeTest.restoresTruncationsThatEarlierReleaseDidNotArchive`. **Cost.** One pass over the pruned changes at each load.
