# Shared ENUM labels were charged for every definition

Found by an independent tester (a model): after the upgrade, a shard with 600 tables, two long `ENUM`s and one row refused every `INSERT` with 1114.

**Cause.** This release began to charge labels to the history, but for each definition, although equal columns are one object.

**Fix.** Each column's labels are charged once. After a restart they can be charged a second time, until the history is next measured.

**Test.** `RetainedDefinitionsTest.labelsThatDefinitionsShareAreCountedOnce`. There is no cost.
