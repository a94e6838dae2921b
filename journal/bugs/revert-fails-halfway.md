# A revert failed after it had changed some shards

**Found by** an independent tester (a model), with a value too long for a restored `TEXT`. `SeededRevertTest` had accepted any error of MySQL; in 2,464 rounds it met 44 that no check predicted.

**Cause.** The check covered the ranges of a few types, only without `--allow-breaking`, and passed whatever it could not scan in 2 s. Stand-in shards were not asked about restored unique keys.

**Fix.** `FailureCheck` looks for each cause of rejection on all shards first. `RestoredRows` is a derived table of the rows after the revert, on which keys, checks and foreign keys are tested.
`ForeignKeyCheck` compares the schemas before and after. A scan that times out is a refusal, and a repeated request joins the running validation.

The strict test also found two wrong statements: a restored foreign key renamed the index that MySQL had once created for it, and two `FULLTEXT` indexes need `ALGORITHM=COPY`.

A second tester (a model) found that a query only warns where DDL fails, as for a division by zero, so those warnings now refuse the revert.

A trial on a copy of the table would be exact. It was rejected: a temporary table needs another privilege and has no foreign keys, and a real one would be logged or left behind.
A write after the check can still fail a shard, as can a full disk.

**Tests.** `SeededRevertTest` fails on any error of MySQL and, without the flag, on a refusal of what MySQL accepts; `RevertFormsTest`; `RevertDataLossTest`.

**Cost.** A revert scans the tables whose rows could be rejected, also with `--allow-breaking`. Between unrelated types, such as `BIT` and text, any value refuses it.
