# A replica gave incomplete snapshots after its filter was removed

Found by an independent tester (a model). Snapshots lacked the filtered rows. Conversely, DDL that a filter had passed stayed pending.

**Cause.** Only the leader's memory knew of the filter, and nothing checked what it had dropped.

**Fix.** The leader logs, for each server, the GTIDs that it executed under a filter, with a wrong setting, without its applier or unobserved. They
count neither for saving nor for snapshots until the replica's binary log shows the same tables, statement and commit time as the primary's. The state
is a system record, which 0.4.0 applies too.

An independent tester (a model) showed that the first version missed a replica that lagged when the cluster stopped, and demanded a rebuild for an unused
filter. The executed set of a lagging or silent server is now logged, and bounds what a later leader distrusts.

**Left.** Comparing all transactions would close the remaining windows, but would read three binary logs at all times. A filter that was removed
before the first definitions, and single rows skipped by `replica_skip_errors`, are not detected.

**Test.** Three in `MysqlReplicaTest`, from `ddlThatARemovedFilterHasPassedIsSaved` on. **Cost.** One more thread and connection for each MySQL
server. After an outage or a change of leader under load, saving waits for the comparison, which reads the backlog again from the primary for each
replica; not measured.
