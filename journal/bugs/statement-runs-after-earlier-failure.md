# A statement ran after an earlier one had failed

**Found by** an independent tester (a model). A file added a unique key and then truncated a backup table. A duplicate written at the right moment
failed the key, and the table was truncated anyway.

**Cause.** A stand-in primary ran the statements of a batch concurrently. The router relied on a dry run of the batch, which a later write outdates.

**Fix.** `ChangeBatch` starts a change only once its predecessor is in the log, saved or without effect, and stops at the first refusal. The dry run
is gone, so rows are scanned once. Ordering only the log entries would have held one table's writes during another's scan. A 0.4.0 primary gets one
statement at a time. MySQL shards already kept the order.

**Test.** `ChangeOrderTest`, and `RolloutControllerTest` for an earlier primary.

**Cost.** Statements that scan rows run one after another, and each waits for a commit. Others are still logged in groups. Not measured.
