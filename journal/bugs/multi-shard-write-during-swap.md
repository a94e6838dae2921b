# A write of several shards changed different columns

- **Found by** an independent tester (a model).
- **Symptom.** In `multi` mode, while a rollout swapped two column names, an autocommit `UPDATE` overwrote one column on one shard and the other on the next.
- **Cause.** Only transactions compared the definitions of their shards. They also compared in one direction, which missed `RENAME a TO c, ADD a` on the higher shard.
- **Fix.** `TableUses` compares in both directions, for writes as for transactions: for all parts before any is sent, and again whenever a part is replanned.
  A write also runs nowhere while one of its shards cannot plan it; it used to change the other shards and return 9007.
- **Test.** `MultiShardWriteTest` in `router`.
- **Cost.** Two more catalog lookups for each shard of such a write; not measured. A swap that lands in the middle of a write still gives 9007.
