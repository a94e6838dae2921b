# Three servers recorded the same wrong shard count

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** A new or restored shard whose three servers first read an incomplete `cluster.yaml` served with its count, and later refused the complete file.

**Cause.** The count was inferred from their agreement.

**Fix.** `cluster init` and `restore`, which know the count, write the marker.

**Not fixed.** Data of 0.4.0 has no count. Rows cannot supply it: a shard has a range of hashes, and the range of shard 0 under a count lies within its range under any smaller one. A server cannot tell which of two files is complete, so it refuses the second and names the marker: the known issue `upgrade_records_incomplete_shard_count`.

**Test.** `ShardCountTest.serversRefuseAnIncompleteFileAtTheirFirstStart`.

**Cost.** One more empty file for each server at creation; not measured.
