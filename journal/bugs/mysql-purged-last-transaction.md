# A purge hid a fork, and stopped an idle shard

Found by independent testers (models). A restore by `RESET BINARY LOGS AND GTIDS` was followed once all servers had purged the reused GTID. A clean
restart that expired the last saved transaction stopped the shard. A new test also showed that a purge ended the stop of a known fork.

**Cause.** "The primary has not restarted" was taken as both necessary and sufficient to exclude a restore.

**Fix.** The leader logs the name and creation time of each server's newest binary log file. A primary that still has that file is unchanged. So is
one without a restart and without a further `RESET`, or one that this leader followed up to the restart that created its only files. A reused GTID
keeps its stop until the server is rebuilt.

**Rejected.** Trusting the primary while any server had answered throughout: that accepts a primary that was restored alone.

**Failed first version.** An independent tester (a model) showed two false stops: a failover to a replica that had purged, and a rotation during an outage
after an observed restart. A replica that the leader has polled throughout now counts, and the start is compared with the recorded file's time.

**Test.** `MysqlForkTest`, `MysqlResumeTest.purgeDuringARestartOfAnIdlePrimaryIsNoFork`. **Cost.** One log entry for each rotation of a binary log. An
unobserved purge on all servers after any `RESET` now stops the shard.
