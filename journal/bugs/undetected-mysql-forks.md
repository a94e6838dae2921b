# Forks and second primaries were followed

Found by independent testers (models); `../following-mysql.md` had admitted three of the cases. A reused GTID went unnoticed if it preceded the first
definitions, belonged to a former primary, or was purged. A second primary went unnoticed if it wrote while no leader ran, or kept its receiver
running.

**Cause.** The only anchor was the last saved transaction. A second primary had to be seen committing, with its receiver stopped.

**Fix.** An attachment reads its anchors from the binary log. The state keeps each originating server's last transaction, and its last with an effect;
each is compared in a dump of its own, since one dump from the oldest would scan days of log. Two transactions without an effect may differ, as they
do after an operator injects an empty one. A purged anchor is read from a replica. If all have purged it, the shard continues only if a leader saw the
purge, or the primary has not restarted: stopping always would stop every idle shard whose log expires.

A writable server with transactions that the primary lacks holds saving at once, and stops the shard after 3 s. That includes a crashed primary that
restarts writable with a lost tail, which looks the same afterwards.

**Left.** No check is possible once the anchor is purged everywhere. A server that reuses early GTIDs of its own and then replicates its later ones
passes.

**Tests.** `MysqlForkTest`, `MysqlReplicaTest.primaryWhoseReceiverRunsIsFollowedAndNotLocked`. **Cost.** At each connection MySQL scans one file for
each retained anchor of a former primary; not measured. The anchors extend the context bytes, where 0.4.0 ignores them.
