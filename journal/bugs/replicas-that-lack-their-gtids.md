# A replica counted although it lacked its transactions

Found by independent testers (models). A replica with a filter, with `replica_skip_errors`, with relaxed syncs or in the middle of a dump made changes
"saved", and gave incomplete snapshots.

**Cause.** `gtid_executed` was taken as proof of data. The settings were read every 30 s, and only shown.

**Fix.** Every poll reads the settings and filters with the executed set, and `ServerState.isUsableReplica` decides for saving and for snapshots.
Without a running applier, `gtid_purged` does not count, and no snapshot is read. The leader remembers what a replica executed under a filter, so
removing the filter does not save it.

**Left.** MySQL keeps no trace of a removed filter or a skipped error. Such a replica must be rebuilt; otherwise its snapshots lack the rows.

**Test.** `MysqlReplicaTest`. **Cost.** Two queries instead of one for each poll; not measured.
