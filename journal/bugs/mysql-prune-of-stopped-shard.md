# A prune of a stopped shard refused a current reader

Found by an independent tester (a model). At the history limit, `prune --through` the applied position ended a connected reader with exit status 3.

**Cause.** A stopped shard declined each reader that had the last event, so its position stayed before later entries without events.

**Fix.** Such a reader is sent the rest of the log, and is then declined. It is not recorded meanwhile: each record is an entry, for which it would connect again.

**Test.** `MysqlStopTest.readerOfAStoppedShardReachesTheEndOfTheLogAndSurvivesAPrune`. **Cost.** One subscription for each reader and new entry during a stop.

Another tester found that `--until now` then ended successfully on a stopped shard. A `LogEnd` before `Subscribed` now tells such a reader to wait, so a prune can
still refuse it. For release 0.4.0, see `mysql-old-reader-of-stopped-shard.md`.
