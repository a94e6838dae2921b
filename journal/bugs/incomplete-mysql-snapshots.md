# Snapshots lacked a partition, or a JSON value

Found by an independent tester (a model). After `REORGANIZE PARTITION`, which makes no version, a running snapshot had no rows of the new partitions.
A JSON value above `max_allowed_packet` arrived as `""`.

**Cause.** MySQL refuses a partition that is newer than the read view only through the clustered index, and the optimizer chose a covering one. For
the JSON value it only warns.

**Fix.** The query has `USE INDEX ()`, so MySQL fails it and the snapshot restarts. An empty JSON text, which no value has, or warning 1301 refuses
the snapshot. Selecting the column without `CONCAT` did not help: MySQL truncates it alike.

**Tests.** `MysqlSnapshotTest.reorganizedPartitionKeepsItsRows`, `MysqlLargeValueTest.jsonThatTheReplicaCannotSendIsRefused`. **Cost.** None known.
