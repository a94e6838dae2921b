# TRUNCATE on one shard let it generate imported keys

- **Found by:** an independent tester (a model).
- **Symptom:** With an `AUTO_INCREMENT` column that is not the sharding column, a truncated shard generated ids that other
  shards' rows had.
- **Cause:** `TRUNCATE` forgot the option `AUTO_INCREMENT=n`, below which other shards accept explicit values.
- **Fix:** On several shards, such a table keeps `n`. Not fixed: a shard still assumes that the others have its `n`, which is
  false while a rollout of `ALTER TABLE ... AUTO_INCREMENT` is incomplete. That needs a check on a second shard.
- **Test:** `ExplicitKeyTest.truncateKeepsTheValuesThatOtherShardsMayStore`.
- **Cost:** That table's keys restart at `n`, where MySQL's restart at 1.
