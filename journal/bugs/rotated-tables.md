# Rotated tables were mixed, and writes ignored swaps

- **Found by** an independent tester (a model).
- **Symptom.** A read of many shards mixed tables that only some had rotated among three names. A write or transaction in `multi` mode changed different tables during a swap. A second cut-over through the same name was refused needlessly.
- **Cause.** A result named only the table that had its former name, and writes had no identity at all.
- **Fix.** An identity lists every table in a cycle of former names. A router asks each primary for it before such a write, and caches it until any table of that shard is replaced.
- **Left.** A swap that lands in the middle of an autocommit write gives 9007.
- **Tests.** `TableSwapTest`, `MultiShardWriteTest` in `router`.
- **Cost.** In `multi` mode, one more round trip for the first transaction or write of several shards on a table. Not measured.
