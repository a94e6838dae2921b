# A canary narrowed a column before a sink had created it

Found by an independent tester (a model).

**Symptom.** The sink took the canary's `DECIMAL(10,2)`, and rounded the `DECIMAL(12,4)` of the other shard.

**Cause.** Only the types of the adding statements were compared, but a sink takes that of the first row.

**Fix.** Offsets also list the type of a new column's first row, and of a later row that it rounds. Both together fail the task. Counting every narrowing as a conflict was rejected, since the sink usually has the finer type.

**Test.** `SinkTypesTest.columnThatIsNarrowedBeforeItsFirstRowConflictsOnlyWithLaterFinerRows`.

**Cost.** One more entry for each new column, in one shard's offset.

**A later find** of a tester (a model). A restart lost the first row's type, which only a later offset had. That row's own offset now has it (`SinkTypesTest.typeOfAFirstRowIsInThatRowsOffset`).

For a column that is older than the connector, see `kafka-narrowed-empty-table.md`.
