# A server recorded the shard count of an incomplete file

Found by an independent tester (a model).

**Symptom.** After a first start with a `cluster.yaml` that lacked its last shard, the server refused the complete file.

**Cause.** The count was recorded at the start, before anything had confirmed it.

**Fix.** It is recorded once handshakes with both peers have compared it, and not if `data` has a directory of the next shard, as when all three read one incomplete file.

**Limit.** If all three [upgraded servers](shard-count-from-creation.md) first start with the same wrong count, and no directory contradicts it, they record it. The error names the file to delete.

**Test.** `ShardCountTest.firstStartAfterAnUpgradeDoesNotRecordTheCountOfAnIncompleteFile`.

**Cost.** A shard is not protected until all its servers are upgraded.
