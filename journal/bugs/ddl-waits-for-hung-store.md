# DDL waited for shard 0's hung disks, and ran after its client had left

- **Found by** an independent tester (a model).
- **Symptom.** No reply came for 40 s, and the change was made once the disks recovered.
- **Cause.** Storing the rollout had only the timeouts of control calls. The client was checked only after a wait in the queue.
- **Fix.** The statement gets 9002 unless it is stored within `query_timeout`; a rollout stored later has no driver, and is rejected. The client is checked before every start.
- **Left.** DDL on one shard that stops answering after the change was sent gets 9005 after a minute. Its outcome is unknown, and an earlier answer would precede [its deadline](late-direct-ddl.md).
- **Test.** `UnreachableStoreTest`.
- **Cost.** DDL fails with 9002 if shard 0 is slower than `query_timeout`, where it waited before. The time was not measured.
