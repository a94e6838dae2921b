# DDL that both replicas skipped stalled the shard

Found by an independent tester (a model). The operator had applied it to them first.

**Cause.** Any missing statement failed the comparison, so no replica confirmed it.

**Fix.** It passes if both servers show the same definitions, and it replaces no rows. A lagging replica gets there later, so a failed comparison is
repeated.

**Test.** `MysqlDivergenceTest.ddlThatWasAppliedSeparatelyMayBeSkipped`. **Cost.** Those repetitions, after 1 s at first and 9 minutes at most.
