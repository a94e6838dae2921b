# A revert from `BLOB` to `POINT` was refused needlessly

**Found by** seed 156 of `SeededRevertTest`. **Cause.** Every value of a binary column counted as no geometry.

**Fix.** The check asks MySQL for the type and SRID of each value.

**Failed attempt.** Seed 178 is refused because `n + 1` in an index reads the text `true`, and MySQL accepts that revert. Ignoring such warnings made other reverts fail halfway.
MySQL 8.4.2 rejects `1x` in the same `VARCHAR(300)`, and `true` in a `VARCHAR(9)`. The refusal precedes any change and does not depend on that accident, so it stays, and the test requires MySQL to reject the revert once that text has a fifth byte.

**Tests.** `RevertFormsTest.rowForWhichAnExpressionOrRoundingFailsRefusesTheRevert`, and both seeds. **Cost.** Not measured: the scan reads all rows instead of one.
