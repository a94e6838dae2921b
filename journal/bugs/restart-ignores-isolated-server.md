# `cluster restart` stopped a server while another was cut off

- **Found by** an independent tester (a model).
- **Symptom.** The restarted server could not recover, and the shard refused writes until the partition ended.
- **Cause.** Any role but `recovering` counted as serving.
- **Fix.** All three servers must report the term and the identity of the current primary.
- **Left.** A cut between the two replicas alone, and a hung disk, are not in the status that it reads.
- **Test.** `RestartConditionTest`.
- **Cost.** None.
