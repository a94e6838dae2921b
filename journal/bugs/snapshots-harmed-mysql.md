# Snapshots locked the primary, and stalled or stopped replication

Found by independent testers (models). A promoted server that kept its channel was locked. Repeated attempts deadlocked with the applier until it gave
up. A stalled consumer, or a stopped packed server, kept metadata locks for an hour. A paused leader kept the backup lock.

**Causes and fixes.** A running receiver was taken as proof of a replica; now a writable server with replicas or without a source is never used. `LOCK
TABLES` cannot avoid waiting while it holds a table, and MySQL always rolls back the applier; so attempts take turns under a user-level lock, and each
first waits for all that the replica has received. A snapshot without locks, by comparing `gtid_executed` before and after, would never succeed under
load.

The account cannot see other sessions, so a second connection probes the locked tables: it blocks exactly when DDL waits, and then ends the snapshot.
That connection also holds a lease, by which the leader kills the session of a paused member. Closing the backend closes its snapshots. The session
with the backup lock has a `wait_timeout` of 10 s.

**Tests.** `MysqlSnapshotTest`, `FirstDefinitionsLockTest`, `MysqlReplicaTest.primaryWhoseReceiverRunsIsFollowedAndNotLocked`. **Cost.** DDL restarts a snapshot that it used to
wait for. Each snapshot has one more connection, with a query a second.
