# An interrupted restore into a new directory could not be repeated

Found by an independent tester (a model).

**Symptom.** The second run said that the directory holds another cluster's data.

**Cause.** Reading the replaced data's term created a lock file, which counted as data.

**Fix.** A lock file alone is not data.

**Test.** `ClusterFilesTest.restoreLeavesNoDataInADirectoryThatHasNeverRun`. There is no cost.
