# A repair repeated a swap that a resynchronization had skipped

**Found by** an independent tester (a model). Both primaries swapped two equal tables while one shard was stopped. After `cluster resync`, `schema
diff --repair` printed the swap again for that shard, which put the old rows under the live name.

**Cause.** A resynchronization leaves no history item for an unchanged definition, so `TableOrigins` carried each table's identity across it.

**Fix.** Origins from before a shard's last resynchronization are marked. A rename of such a table, or of its columns, is `not repaired`, also if only
marked shards show the intended names. Discarding those origins was rejected: every earlier swap would show as drift.

**Test.** `RepairTest`.

**Cost.** Those renames are left to the operator. `schema diff` keeps reporting that the swapped names may differ.
