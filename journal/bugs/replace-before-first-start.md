# A replacement before the first start blocked its shard

Found by an independent tester (a model).

**Symptom.** `cluster replace` succeeded, and all three servers stayed `recovering`.

**Cause.** The first election is unanimous, and the replacement has no `new-log` marker.

**Fix.** The command asks both peers. If they wait for their first start, it changes nothing and explains both ways on. `--new-shard` writes the marker, and is accepted only while both peers have theirs and no entry. An acknowledged write is on two disks, so neither would be empty.

**Rejected.** Letting the replacement vote for two marked peers. Two machines that were set up again from the `cluster init` directory, after a loss of all data, have the same files. An empty shard would then hide the loss.

**No fix is possible while a peer is down.** That peer may hold the shard's only log, so the command can neither assume a new shard nor refuse: the recovery from a loss of all data replaces servers while their peers are down. When the peers start, all three directories are identical to those in the rejected case, where three empty disks must not start a log. Only the operator knows which case it is, and repeats the command with `--new-shard`.

**Test.** `ClusterFilesTest.replacementBeforeTheFirstStartNeedsConfirmation`.

**Cost.** One option, and one byte in a response.
