# Names that were dropped under the connector of 0.4.0

Found by an independent tester (a model).

**Symptom.** A column or table that returned after the upgrade kept its former values or rows in the sink.

**Cause.** Offsets of 0.4.0 remember no names.

**Fix.** `ReaderDescription` lists the names that were removed before the offset. They come from the timeline, which outlasts pruning.

**Test.** `OffsetMigrationTest.offsetWithoutNamesGetsThoseThatWereRemovedBeforeIt`.

**Cost.** Up to 1 MB for each shard, once. A name that was [dropped before the connector existed](kafka-names-dropped-before-connector.md) can count too.
