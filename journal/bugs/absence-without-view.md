# A new router denied a table of a shard that it had never reached

- **Found by** an independent tester (a model).
- **Symptom.** A table existed only on a paused canary shard. A router that started then answered 1146, which clients do not retry.
- **Cause.** A refresh succeeds once any shard answers, and a shard without a view counted as one without the table.
- **Fix.** While a shard has no view, a table or column that the others never had gets 9002.
- **Since then.** A stale view of a silent shard was trusted at first. Now only a shard that answers the refresh counts, which `deniesANewNameOnlyIfEveryShardAnswers` and `neverDeniesATableThatASilentShardHasCreatedAgain` check.
- **Test.** `ViewRefreshTest.deniesOnlyARemovedNameWhileAShardHasNoView`.
- **Cost.** A misspelled name is retryable until every shard has answered once.
