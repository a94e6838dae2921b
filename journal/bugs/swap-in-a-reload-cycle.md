# A swap mixed two tables that were created under one name

**Found by** an independent tester (a model).

**Symptom.** From the second swap of a reload cycle on, a read of many shards returned rows of both tables, unless two cluster-wide rollouts had created them.
Conversely, a once swapped table that DDL on `orders:N` replaced got 9001.

**Cause.** Such tables had the same first name, and no rollout that told them apart.

**Fix.** The tables created under a name are numbered from the shard's history. One that was created and reverted does not count, and a common rollout overrides the numbers.

**Test.** Four cases of `TableIdentityTest`, each seen failing.

**Cost.** Four more bytes in a result. If one shard alone has run an extra reload, and separate rollouts created the tables, statements on many shards get 9001 until the swap's other table is dropped.

**Left.** Shards evict their histories at different changes, after which their numbers would differ and refuse a live table. So there are no numbers after an eviction, or after 1,024 changes of the name.
