# Restores that looked like a restart and a purge

**Problem.** A server keeps its comparison results for purged transactions only if its binary log is the one that was compared. Three rules assumed that without evidence, and readers
kept a row that the new primary lacked. `MysqlRestoreTest` has each.

| Rule | The restore that passed | Now |
|---|---|---|
| The leader polled the server until it ended, and the current process retains all that it has logged | A process between the two reuses a GTID | Every purged file must be accounted for. Each start creates one. The oldest file either follows the marked one, or was created before the observed process ended, or follows it by no more than the current process's `Com_flush`. |
| The oldest file follows the marked one, and was created by a start | Any restore to that file number during an outage of the cluster | The leader must have seen the server end. |
| A restore changes only a server's own GTIDs | A restored replica skips another server's transaction, and purges it | Results remain only if the oldest file is no newer than the mark. |

**Cost.** A server that restarts and purges its newest file during an outage of the cluster needs a rebuild or a resync. The manual already requires logs to outlast an outage.
So does one that restarts twice, and purges before the leader reconnects.

## What the binary log cannot show

Take a primary whose newest file is N, and two histories in which the leader cannot connect from its end until after the last step:

1. It restarts, which creates file N + 1, and purges file N.
2. It is restored to a backup whose newest file is N - 1, and starts, which creates file N. It commits as many transactions as the backup lacks, restarts, and purges file N.

Both have the same `server_uuid`, `gtid_executed` and `gtid_purged`, one file N + 1 that a start has created and that has the same `Previous_gtids`, and the same counters, which a start resets.
A slow start in the first gives both the same times. The replicas connect to both without an error. The reused transactions are in no file of any server, so a rule that reads logs, GTID sets
or counters gives both one answer. Likewise a dump that lacks a row has the GTID sets and the empty log of a complete one.

| Option | Result |
|---|---|
| Refuse both | Stops a shard whenever a purge follows a restart within one poll, as from a maintenance script or from expiry at the start. An earlier version did that, and a tester reported it as a regression. |
| Compare the rows with a replica's | The only remaining difference. It needs a scan of all tables on two servers at one GTID set, with the shard waiting, after each such restart. Not built. |
| InnoDB's log sequence number, or the length of the downtime | Both histories can have any value, so that is a guess. |
| **Follow both, and document the remedy** | A restored server with a new `server_uuid` reuses no GTID. |

`acceptance/known-issues/replicas/restore_resembles_restart.py` runs the second history, with `RESET BINARY LOGS AND GTIDS` as the restore, and the first as its control.
