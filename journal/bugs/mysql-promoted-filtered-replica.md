# A promoted replica that had filtered a saved row was followed

Found by a developer (a model) while fixing `mysql-replica-comparison.md`. Readers kept a row that the new primary lacked.

**Cause.** The fork checks compared only the last transactions of each origin.

**Fix.** The saved transactions that a new primary has executed without being trusted are compared with another server's.

An independent tester (a model) showed that the first version ignored those that were never compared, and ended the stop when the other server restarted.

**Left.** That needs both binary logs to have them.

**Test.** `MysqlReplicaTest.promotedReplica*`. **Cost.** None without such a record.
