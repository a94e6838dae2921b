# An interrupted cluster init could be neither used nor repeated

Found by an independent tester (a model).

**Symptom.** The directory had a `cluster.yaml` but not all `new-log` markers, so shards waited forever, and the command refused it.

**Cause.** The cluster file was written before the markers, `client.cnf` and the MySQL login.

**Fix.** It is written last. A directory without it whose `data` has only markers counts as empty.

**Test.** `ClusterFilesTest.failedInitCanBeRepeated`. There is no cost.
