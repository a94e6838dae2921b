# A revert dropped values that equalled a later default

**Found by** an independent tester (a model). A rollout added `trusted DEFAULT 1` and then set the default to 0. The application set
every row to 0. After pruning, a revert without `--allow-breaking` dropped the column.

**Cause.** `DataLoss.findUnwrittenValue` took the default of the oldest retained version of the table's name for the value that existing
rows had got. Pruning or a `RENAME TABLE` hid the real addition. The same guess refused harmless reverts of `NOT NULL` and `DEFAULT NOW()` columns.

**Fix.** The lookup follows the table id backward through the history and the `RolloutArchive`, to the change that added the column. If it finds none, every value
counts as set. Stand-in and MySQL shards share it. A scan of the archive for each column would be quadratic on the event loop, so the archive has an index.

**Test.** `PrunedRevertTest`.

**Cost.** One tree node in memory for each archived table version. No format changes. Speed was not measured.
