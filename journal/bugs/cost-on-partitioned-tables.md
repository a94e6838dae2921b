# The check omitted `blocking` for partitioned tables

**Found by** an independent tester (a model). The prediction took every table for unpartitioned, since definitions have no partitioning.

**Fix.** `StorageTracker` follows it through the schema files and the script, and a rollout's check reads it from MySQL. `PartitionOperations` adds the rules. The seeded test missed the one for a dropped index, which a second tester (a model) found.

**Tests.** `AlterCostTest`, which agreed with MySQL on 804 statements on partitioned tables; `MysqlInspectionTest`. **Cost.** The check reads its tables on one shard for each definition.
