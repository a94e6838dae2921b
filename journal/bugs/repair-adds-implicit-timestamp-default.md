# A repair gave a `TIMESTAMP` an implicit `ON UPDATE`

**Found by** an independent tester (a model), by reading.

**Cause.** The script inherited the server's `explicit_defaults_for_timestamp`.

**Fix.** Its first statement turns that on, as a rollout's session does. **Test.** `MysqlInspectionTest.repairAddsNoImplicitTimestampAttributes`. There is no cost.
