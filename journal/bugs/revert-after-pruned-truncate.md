# A pruned `TRUNCATE` prevented a revert

**Found by** an independent tester (a model).

**Cause.** A revert follows table ids, which `TRUNCATE` renews, and the archive kept only the changes of rollouts.

**Fix.** `RolloutArchive` keeps the later truncations of an archived table, merged into one change. Accepting any table with an equal definition was rejected:
it may be another table that took the name.

**Test.** `PrunedTruncationTest`. **Cost.** At most one more archived change for each table of an archived change; the format is the same.
