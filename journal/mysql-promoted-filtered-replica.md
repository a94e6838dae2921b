# A promoted replica that had filtered a saved row was followed

Found by a developer (a model) while fixing `mysql-replica-comparison.md`. Readers kept a row that the new primary lacked.

**Cause.** The fork checks compared only the last transactions of each origin.

**Fix.** The saved transactions that a new primary is recorded to have filtered are compared with another server's.

**Left.** That needs both binary logs to have them.

**Test.** `MysqlReplicaTest.promotedReplicaThatFilteredASavedRowIsAFork`. **Cost.** None without such a record.
