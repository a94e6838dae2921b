# A label that was appended to a long `ENUM` failed the task

Found by an independent tester (a model), in the [check of first rows](kafka-narrowed-before-first-row.md).

**Symptom.** The task failed with "as ENUM and as ENUM", even on one shard.

**Cause.** Over 256 characters of labels were stored as a hash code, and two such types counted as rounding each other. The type of any later row was also taken for that of a first row.

**Fix.** An offset keeps the first labels. A later row is recorded only if it has a type with which the column was created.

**Test.** `SinkTypesTest.labelThatIsAppendedToALongEnumDoesNotConflictInAnyOrderOfRows` and `firstRowAfterAnAcceptedConversionNeedsNoAcceptance`.

**Cost.** Shards that create a column with labels that differ only after those are not noticed.
