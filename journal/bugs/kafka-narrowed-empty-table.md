# A canary narrowed a column of a table that was empty at the snapshot

Found by an independent tester (a model).

**Symptom.** The sink created the table from the canary's first row, and rounded the values of the other shards.

**Cause.** Offsets had types only for the columns whose creation the connector had read.

**Fix.** A narrowing records the former type. If the next row is the table's first and rounds that type, every shard adopts the type, and the existing comparison applies.
A row is not the first if any shard's offset counts the table's rows, if the task has sent one, or if it is no insert and the connector began with a snapshot.

**Test.** `SinkTypesTest.olderColumnThatIsNarrowedBeforeTheTablesFirstRowConflictsOnlyWithFinerRows` and the next two.

**Cost.** Up to two entries in an offset for an ordinary narrowing. The task fails needlessly if a table has rows but no count, the task has sent none of them since its start,
and an insert on the canary precedes the rows that are sent again.
Without a snapshot, the rows that are sent again cause that failure too.

**A later find** of an independent tester (a model). Acceptance did not send a row again that preceded its task's reading of the narrowing. Under acceptance, every shard now counts as having sent one.
A restart before that reading still hides the conflict.
