# A consumer refused a complete restore

Found by an independent tester (a model).

**Symptom.** After two restores in place and one into a new directory, `stream` exited with 1.

**Cause.** A regression: readers [compared generations](wholly-unrestored-shard.md), and the consumer's file had higher ones than the new directory.

**Fix.** Readers refuse only generation 0, which no restored server has.

**Test.** `SeveralMachinesTest.readerAcceptsRestoredServersWhateverGenerationsItsFileHas`.

**Cost.** Only routers recognize an omitted shard that had been restored before the backup.
