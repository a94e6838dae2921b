# Names that were dropped under the connector of 0.4.0

Found by an independent tester (a model).

**Symptom.** A column or table that returned after the upgrade kept its former values or rows in the sink.

**Cause.** Offsets of 0.4.0 remember no names.

**Fix.** `ReaderDescription` lists the names that were removed before the offset. They come from the timeline, which outlasts pruning.

**Test.** `OffsetMigrationTest.offsetWithoutNamesGetsThoseThatWereRemovedBeforeIt`.

**Cost.** Up to 1 MB for each shard, once. A name that was dropped before the connector existed counts too.

A tester (a model) showed that the task then fails needlessly when that name returns, until `accept.ddl.changes` names it. Neither an offset of 0.4.0 nor the reader's record says
where the connector began, so the two cases look alike. The refusal stays, since the alternative is a silently wrong sink.
