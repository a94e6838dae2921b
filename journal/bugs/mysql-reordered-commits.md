# Reordered commits were taken for a fork

A lead of an independent tester (a model). A new test confirmed it with an order that it sets by `gtid_next`.

**Cause.** No unsaved change could precede the last saved transaction, but a parallel applier does not preserve the order of changes outside InnoDB.

**Fix.** If both have the same origin, the saved transaction is verified in a dump of its own, and skipped when it arrives.

An incomplete saved transaction: see `mysql-reordered-incomplete-transaction.md`.

**Test.** `MysqlResumeTest.reorderedCommitsOfAPromotedReplicaAreNoFork`. **Cost.** One file scan in that case.
