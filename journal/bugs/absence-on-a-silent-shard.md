# A router denied a table that a silent shard had

- **Found by** an independent tester (a model).
- **Symptom.** A router that was cut off from the canary gave 1146 and 1054 for its new table and column.
- **Cause.** It counted only shards without any view as unknown, and trusted a stale view.
- **Fix.** It counts the shards that did not answer the refresh for this statement, and gives 9002 if there are any.
- **Tests.** `ViewRefreshTest`. `ReplanningTest` expected the final error, and was corrected.
- **Cost.** While a shard's primary is down or 0.5 s slower than another, a misspelled name gets 9002.
