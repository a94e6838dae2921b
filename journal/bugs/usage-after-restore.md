# After a failback, a column in use counted as unused

Found by an independent tester (a model): data moved to a standby by restore and back. `--require-unused-for` then dropped a column that had been written 25 s earlier.

**Cause.** The first cluster's routers had stopped cleanly, so they took their records for complete.

**Fix.** The file has the servers' lowest generation, which a restore raises. That covers routers on machines where `restore` does not run. A tester showed that a second restore on several machines raises none, so the command also deletes the file.

**Cost.** The time before a restore is unknown. So is the time before the upgrade, once, on a cluster that was ever restored.

**Test.** `UsageRecorderTest.recordsSurviveRestartAndAreCompleteOnlyAfterStop`.
