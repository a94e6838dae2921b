# Lag of both MySQL replicas was not reported under steady writes

**Found by** an independent tester (a model).

**Symptom.** With both replicas 20 s behind and ten writes a second, `pending_seconds` was 0.66, the page showed no problem, and the alert could not fire.

**Cause.** The timer restarted for each transaction, so it measured the interval between commits.

**Fix.** `PendingAge` samples the primary's executed set, and reports the age of the oldest sample that no replica covers.
MySQL's commit times were not used: they depend on its clock, and are also old while Schemalog itself catches up.

**Test.** `MysqlTimeTest.pendingTimeIsTheReplicasLagUnderSteadyWrites`.

**Cost.** About 20 retained sets during steady lag, and 250 after a day without any replica. The figure can be 5% or half a second too low.
