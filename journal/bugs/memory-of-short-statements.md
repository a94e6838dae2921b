# Short statements exhausted a router's heap

- **Found by** an independent tester (a model).
- **Symptom.** 7,000 waiting `SELECT`s of 16,000 bytes, about 200 KB each once parsed, ended a router with the default heap.
- **Cause.** Statements up to 16 KiB were not charged, so that large ones could not make them fail. Nor were results up to 64 KiB that waited for another shard, or the calls of a statement on many shards.
- **Fix.** All three are charged, above 256 bytes of text or 2 KiB of memory. They may exceed the budget by an eighth, which keeps the first property.
- **Tests.** `ConnectionMemoryTest`, `OverloadRoutingTest.shortResultsThatWaitForAnotherShardAreCharged`.
- **Cost.** A few atomic additions for such a statement; not measured. Beyond the budget it gets 9004.
