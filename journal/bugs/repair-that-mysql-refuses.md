# A repair printed statements that MySQL refuses

**Found by** an independent tester (a model): error 3780 for a widened column of a foreign key, and 3106 for a virtual column that became a plain one.

**Cause.** The repair resolved each table alone, and the resolver has neither rule. **Fix.** Such a table is `not repaired`, with the reason.

**Test.** `RepairFormsTest.printsNoStatementThatFailsOrCorruptsTheTable`. **Cost.** Not measured: a pass over a shard's foreign keys for each dropped or retyped column.
