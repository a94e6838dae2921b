# Moving a server regrouped packed processes

Found by an independent tester (a model).

**Symptom.** After `cluster replace --address`, a machine's systemd units no longer started all its servers.

**Cause.** A unit is named after its process's first server, and the groups were computed from the current addresses.

**Fix.** A machine records its groups in `processes`. A process keeps its name when that server moves away, and takes over at its next start a server that has moved in. Skipping that server, as at first, left it unsupervised, which a tester (a model) showed.

**Rejected.** A new key in `cluster.yaml`, which consumers of 0.4.0 would refuse.

**Test.** `ProcessGroupsTest`, `OperatorCommandTest.wholeProcessTakesOverAServerThatRunsAlone`.

**Cost.** One new file. Processes that have lost servers are not merged.
