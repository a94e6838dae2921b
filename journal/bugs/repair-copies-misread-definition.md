# A repair copied what 0.4.0 had misread into MySQL

**Found by** an independent tester (a model).

**Symptom.** After an upgrade, `--repair` rebuilt a healthy shard's `FULLTEXT` index without its parser, and added generated columns with another meaning.

**Cause.** The history keeps the definitions that 0.4.0 recorded. A revert compares them with MySQL's first; a repair did not.

**Fix.** Without a file, the table is inspected on the first shard of the majority, and a repair that would write a differing part is omitted. If that primary cannot be asked, so is one that writes
anything that 0.4.0 could misread. The history itself stays as it is, so `schema diff` shows such a table as drift between a resynchronized shard and the others.

**Test.** `MysqlRepairTest.copiesNoPartThatTheMajorityMayHaveMisrecorded`. **Cost.** Not measured: a second inspection of each differing table. Such a repair needs `--file`.
