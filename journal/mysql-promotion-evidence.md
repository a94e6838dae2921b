# A promoted server needs evidence

**Problem.** A replica was trusted unless a poll had seen something suspicious: a filter, a wrong setting, a stopped or restarted applier, a time without a
leader. Each report added a rule (`bugs/mysql-replica-comparison.md` and about twenty later entries). Two cases had no symptom at all. A replica commits a GTID in
advance as an empty transaction, and is promoted: readers keep a row that the primary lacks. A restored server reuses a GTID, purges it, and is promoted.

**Decision.** Record what is proven, not what is suspected. One thread for each replica reads its binary log and the primary's side by side, and keeps the set
`compared`. A replica confirms only what is in that set, and a server is followed only if the set covers everything saved. A mark at the end of its binary
log (file, creation time, offset) says whether the set still describes the server.

| Option | Result |
|---|---|
| Compare in the background, and let saving use `gtid_executed` | No added latency, but a skipped transaction on the only current replica would count as saved. |
| Compare with the shard's own log | No second dump of the primary. But a pending transaction is not there, a delayed replica's may be pruned, and the log has other row counts (updates without effect, XA). |
| Let the tailer keep digests | Hours of them for a delayed replica, lost with the leader. |
| Log the results before each saved batch | Doubles the entries at low load. Instead they are logged up to five times a second, within 4 KiB/s. |
| **A dump of both logs for each replica; saving waits** | Stateless, and one rule. |

**The last results end with a leader,** which may share a machine with the MySQL primary. A saved transaction is on the former primary and on k replicas, so
of N servers any N - k that agree include a true copy. The promotion check uses that when no verified reference answers.

**Two depths.** Equal commit times, table maps and sizes of the row images need no row to be parsed. Only after a difference are rows counted and their values
summed by column name, as for partial JSON updates or a replica with an extra column. That now streams, so rows beside an event over 1 MiB are counted too.

**Wrong guesses and failures.**
- The driver allocates up to 16 MiB for a packet, and five dumps would not fit a 64 MB heap. The dump now reads the driver's stream itself, which takes reflection.
- One queue was the first plan. An old errant transaction makes a dump start weeks back, while saving waits. Such transactions have a second thread.
- "Nothing was purged, so `gtid_purged` is a dump" would accept a transaction that is skipped by `SET GLOBAL gtid_purged = '+...'`. A dump must be a prefix.
- Marking only former primaries after a break of the log would accept a restore of all servers. A replica keeps its results only while another server's log is intact.
- Judging errant rows by the tables that exist now missed a table that was renamed before the comparison. Any errant row in the database now counts.
- A restart directly before or after a purge stopped the shard, as an independent tester (a model) and a racy test showed. Moving the mark with each rotation that a dump sees
  still failed under load, and covered only the purge before. Now a restart is accepted if this leader polled the server until it ended, and the server's count of logged
  transactions since its start (`Binlog_cache_use`) is no more than it retains. A restore that reuses a GTID in a process that the leader never sees, and restarts once more, passed; see `mysql-unobserved-restore.md`.
- A filter under load adds an interval for every other transaction. Beyond 64, the gaps are filled.

**Skipped DDL** had a search for the return of a dropped name. Now the statement is applied to the replica's current definition: if it could still change a value there,
equal definitions prove nothing. That also catches a skipped swap of columns.

**Costs.**
- A replica that has purged what it executed during an outage of the cluster cannot be promoted without a `cluster resync`. Its logs equal those of one that skipped a row.
- Neither can one on which an operator ran a statement separately that reuses a column's name, such as `DROP a, RENAME b TO a`.
- Transactions before the first definitions are no longer compared. That served snapshots from replicas, and never stopped a promotion.

A backlog of 300,000 rows in 3,000 transactions and 3,000 of one row, on four cores of a busy machine, with the two releases alternating:

| | Before | After |
|---|---|---|
| Start and catch-up, s | 3.8, 5.1, 5.4 | 4.8, 5.1, 5.2 |
| CPU of the cluster with its start, s | 8.9, 11.3, 10.8 | 11.1, 11.4, 12.3 |
| CPU of the three MySQL servers, s | 0.4, 0.5, 0.6 | 0.3, 0.3, 0.4 |

Release 0.4.1 compares a backlog too, so this does not show the cost in steady state, which is not measured. From a commit to the output of `stream` took 296 ms in both,
which is probably that command's flush interval.

Two runs of four minutes under writes made 49 and 45 random operations: switchovers, crashes of the primary with and without the cluster, restarts, purges, `FLUSH` on replicas,
DDL and handovers. No shard stopped, no server was marked, and the stream had the primary's rows.

**Left.** A transaction that is purged before its comparison confirms saving, since nothing else could end that wait; the server is then marked. A dump's content is trusted.

**Tests.** `MysqlPromotionTest`, `MysqlReplicaTest`, `MysqlDivergenceTest`, `MysqlForkTest`, `MysqlResumeTest`.
