# Failed DDL could omit a shard that had saved it

- **Found by** an independent tester (a model), as a lead from the code.
- **Symptom.** In the simulator, DDL that failed after a takeover got a retryable error although shards had the change.
- **Cause.** The shards were counted before the cancellation, which finds those that the former driver saved without recording them.
- **Fix.** They are counted after it. The first version also read the error after it, which had cleared it (`StatementReplyTest.changeThatItsOnlyShardRejectsKeepsItsError`).
- **Test.** `UnreachableStoreTest.failureAfterATakeoverCountsTheShardsThatTheFormerDriverSaved`.
- **Cost.** None in time: two steps changed their order. Such a failure is no longer retryable.
