# A statement broke a foreign key, and then crashed MySQL

**Found by** seeds 242 and 276 of `SeededRevertTest`. An independent tester (a model) found that `--repair` prints such a statement, and that a revert missed a child in another database.

**Cause.** MySQL 8.4.2 applies an instant `ALTER TABLE` that renames a referenced column and adds or drops another, but reports error 1146 and then fails the child's writes.
It crashes at the next `UNLOCK TABLES` (seed 276) or `ADD INDEX` on the child (seed 242). Only reverts refused that statement. In seed 276 the test ran a refused revert to
see whether MySQL rejects it; in seed 242 it was the rollout's own statement.

**Fix.** `RenameCheck` refuses it in a rollout's check, and again on each shard just before it runs. The account may not see a child's database, so it asks with an `ALTER TABLE` that MySQL
always rejects, and reads the reason. A repair adds `FORCE` if the renamed column is in any index, since a rebuild is correct.

A second tester (a model) found that a backup lock made that question time out, which refused the rollout. The check now leaves it to the shard, which waits; see `combinedRenamePassesItsCheckDuringABackup`.
The same tester found that a column's own foreign key hid such a child, so the rejected statement also drops that key; see `RevertFormsTest.findsTheHiddenChild*`.

**Tests.** `MysqlInspectionTest.refusesAnInstantStatementThatBreaksAForeignKey` and `refusesARevert*`, `RepairFormsTest`, and both seeds.

**Cost.** Not measured: two statements for each column that such a statement renames. The repair rebuilds the table.

**Seed 1023** seemed to be a revert that left a table changed. It was this statement again, in the test's own rollout: MySQL applied it and reported 1146, so the test took it for rejected and planned no revert of it.
A real rollout refuses it, which the seed now asserts. The test also fails by name if any rejected statement changes the history.
