# Shards that add a column with different types

Found by an independent tester (a model).

**Symptom.** A canary added `DECIMAL(10,2)` and another shard `DECIMAL(12,4)`. The JDBC sink stored 1.23 for 1.2345, and no task failed.

**Cause.** Shards were compared only at a task's start.

**Fix.** Each offset lists the types with which its shard added columns or created tables, and those that only one side of the first comparison had. Tasks already read all offsets
every 2 s; a conflict now fails them. Rows can precede the detection, so `accept.type.changes` sends the finer shard's rows again, once.

**Rejected.** Asking one reference shard misses a canary, and asking all costs 65,000 requests for a rollout on 256 shards. Waiting for the offset's commit would stall every `ADD COLUMN` for up to 60 s.

**Test.** `SinkTypesTest`.

**Cost.** Up to 1,000 compressed entries in an offset, which took 7.7 KB for synthetic names, 0.7 ms to encode at a statement and 0.2 ms to parse. Older columns are not compared. The task also fails if the sink happened to take the finer type.

**A regression of the first version,** found by a tester (a model). A canary's column that was dropped without a row failed the corrected rollout. A conflict now needs a row of each type
(`SinkTypesTest.typeOfACanaryThatHasSentNoRowDoesNotConflict`), so a sink can hold rounded values until the acceptance.
