# Following MySQL through failovers

The tracker had to follow a database that it does not control: MySQL decides who is primary, and may lose what its primary has already sent.

## The seam

`agent` holds a member's log, history, publisher and streams, and `ShardBackend` is all that it knows of a database. The stand-in moved behind
it without a change of format. MySQL broke four of its assumptions:

| Assumption | Now |
|---|---|
| A snapshot is taken at once, at the applied position | The backend opens it on a replica, and reports its position. |
| A transaction is one entry, without a GTID | `Followed` entries of about 1 MiB carry the GTID, and a new leader resumes inside a transaction by row count. |
| Routers resolve DDL | The leader's tailer does, once. The entry holds the result, as before. |
| The Raft role is the database's role | Heartbeats keep the Raft role, which is all that views need. MySQL's roles are a separate status request. |

## Decisions

**No binary log library.** The known one was good only for transport, and continues after a listener's exception. The JDBC driver already has
authentication, TLS and packets, and its `ClientMessage` interface is enough to send `COM_BINLOG_DUMP_GTID` and take its packet reader.

**No queue of pending transactions.** The first plan had a reader thread, a queue and an appender. But a replica's executed set confirms
everything up to some point, so waiting at the first unconfirmed transaction loses no throughput, and the socket is the queue. Replicas are
polled at most every 20 ms, and only while a transaction waits; what one poll confirms shares one sync. The price: `status` names pending DDL
only when it is next, and otherwise shows just the pending GTID set.

**The source counts as one of the two.** With `sync_binlog=1` it sends only what it has synced, so the primary is not polled for this.

**The anchor.** A subset test of GTID sets misses two forks: a restored server that reuses a GTID, and a lagging replica that is promoted,
takes writes, and is given the missing transactions afterwards. So every connection asks for the last saved transaction again. Its commit
time must match, and nothing with an effect may precede it. A replica's own empty transactions do precede it after a promotion; they are
held back and logged after it. A purged anchor cannot be checked, and neither can a reuse of only earlier GTIDs.

**A stop is a condition, not a latch.** An old primary that restarts writable while the real one is unreachable looks exactly like a wrong
promotion. A latch would turn that moment into a resynchronization, and so into a new snapshot for every reader. With the anchor, continuing is
as safe as any other reconnection, so a stopped shard just retries. The reason is a log entry, so that every member can tell its readers.

**Two primaries.** After a promotion without the fence, the old primary and one replica still form a majority, and would be followed forever.
"Another writable server has transactions that the primary lacks" also describes every crashed primary that restarts with its lost tail. What
tells them apart is that the first keeps committing. So the shard stops when a second writable server is seen to commit, and only warns otherwise.
A new leader learns of that from the logged reason. If no leader ran while the second server committed, there is only the warning until its next commit.

The first version stopped at once, and the fault run's planned switchover tripped it: the new primary took writes 300 ms before the replicas were
repointed. Hence 3 s of grace, during which the majority rule still holds everything back.

## The fault run

`MysqlFaultTest` takes its expected transactions from `SHOW BINLOG EVENTS` on the final primary, so none of our decoding is in the oracle. Every
value starts with its column's name, and every DDL statement carries the resulting column list in a comment. With `-Dschemalog.faultCount=112`,
seed 1, on two shards and one busy machine: 8 each of 14 kinds, 12 failovers that lost transactions, 112,429 transactions, 210 schema changes,
17,780 views, 2.5 million row events and 22 mirrors, with no violation. Seed 2 had 14 such failovers and 133,958 transactions, and no violation
either. The run has pauses and kills, but no partition and no power loss.

What the scenarios and shorter runs found before that:

- A resynchronization that changed no definition logged an empty schema change, at which all three members halted. So would an empty database.
  The tailer now checks each change against the history before it proposes it.
- A fast poll of the executed set saw a promoted server's first write before the slow poll saw its new role, so the write was never counted.
- A wrong guess: a replica's conversion error looked like broken crash recovery in MySQL. The harness had rebuilt a former primary under its old
  `server_id`, so it skipped its own earlier events.
