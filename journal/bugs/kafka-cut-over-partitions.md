# A cut-over's copy without a partition for some rows

Found by an independent tester (a model).

**Symptom.** Sinks kept the rows that `INSERT IGNORE` had skipped for lack of a partition.

**Cause.** Definitions have no partitioning, so the history did not even keep the statement.

**Fix.** The history keeps a statement that gives such a copy `LIST` or bounded `RANGE` partitions, and the leader marks the copy's rename. The connector fails at the marker; other readers ignore it.
If the copy's statements are pruned, any bounded partitioning that MySQL shows counts. Comparing with the original on MySQL was rejected, since pt-online-schema-change drops it at once.

**Test.** `CutOverPartitionsTest` and `DdlEffectsTest.cutOverWithNarrowedPartitionsFails`.

**Cost.** The task also fails if every row had a partition.

A copy that a `WHERE` condition limits is [counted](kafka-partial-copy.md).
