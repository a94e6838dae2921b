# A replacement before the first start blocked its shard

Found by an independent tester (a model).

**Symptom.** `cluster replace` succeeded, and all three servers stayed `recovering`.

**Cause.** The first election is unanimous, and the replacement has no `new-log` marker.

**Fix.** The command asks both peers. If they wait for their first start, it changes nothing and explains both ways on. `--new-shard` writes the marker, and is accepted only while both peers have theirs and no entry. An acknowledged write is on two disks, so neither would be empty.

**Rejected.** Letting the replacement vote for two marked peers. Two machines that were set up again from the `cluster init` directory, after a loss of all data, have the same files. An empty shard would then hide the loss.

**Limit.** With a peer down, the command cannot recognize the case. It must be repeated once both run.

**Test.** `ClusterFilesTest.replacementBeforeTheFirstStartNeedsConfirmation`.

**Cost.** One option, and one byte in a response.
