# A reader of 0.4.0 ended successfully on a stopped shard

Found by an independent tester (a model), from the code, and reproduced by a developer. A regression of `mysql-prune-of-stopped-shard.md`.

**Symptom.** `stream --until now` from the last event exited with 0, although MySQL had later rows.

**Cause.** It was sent the entries without events, and ignores the `LogEnd` that tells a current reader to wait.

**Fix.** A stopped shard declines such a reader at once, as in 0.4.0.

**Test.** `MysqlStopTest.boundedReaderOfThePreviousReleaseWaitsForAStoppedShard`.

**Cost.** As in 0.4.0, a prune through the end of a stopped shard's log refuses that release's readers.
