# A reverted DROP TABLE generated imported keys

- **Found by** an independent tester (a model).
- **Symptom.** After a revert or repair had created a table again on one shard, it generated ids that rows on other shards had.
- **Cause.** A definition lacks the option `AUTO_INCREMENT`.
- **Fix.** A router raises the option of any such `CREATE TABLE` to that of the shards that have the table and answer. That was wrong for a migration that replaces the table, so a rollout that does that or states an option inherits none.
- **Test.** `ShardsDifferTest.recreatedTableGeneratesNoKeyThatAnotherShardMayStore`.
- **Cost.** It fails with 9002 if none of them answers.
