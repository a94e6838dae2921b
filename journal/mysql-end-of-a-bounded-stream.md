# "Now" needs evidence of the primary

**Problem.** After a switchover to a server that was not listed, the leader kept reading the idle former primary. `status` was healthy, and `stream --until now`
exited with 0 and without the new rows. The same happened while the leader was catching up, or saw only the former primary. `--at TIME` combined a fresh
poll of the primary with a replica's poll that could be 3 s old.

**Cause.** The end of the shard's log was taken for the end of MySQL's, unless something said otherwise.

| Option | Result |
|---|---|
| Report any replica whose source is unlisted | Breaks replicas behind an unlisted relay, which work. A replica is now reported if it has that source's own transactions, or if no listed server is a primary. |
| Follow the unlisted server | Its address is known only as the replicas spell it, and it was never checked or compared. |
| Wait for everything that the primary has executed | Delayed replicas would block every bounded reader. A pending transaction ends the log, as before. |
| **Poll all servers after the request** | Needs a connected quorum, since a failover stops those receivers first. Without one, or with a read-only primary, all must answer and none may look like a successor. |

The reader waits without that evidence, as for a shard that is down. It fails only if all listed servers answer and the primary is none of them.

**Failed first version.** "All answer and the followed server is writable" passed in the moment between the poll that showed the successor and the tailer's switch
to it. The new test ended with 0 of 2 rows.

**An end that may be too early.** Two cases still exited with 0: a stopped shard, and an idle, writable former primary whose replicas were all detached while an unlisted server took the writes.
The second looks, on every listed server, like replicas that are stopped for maintenance, so neither can count as complete.

| Option | Result |
|---|---|
| Wait, as for a shard that is down | The saved events of a stopped shard could not be drained before a resync, and a script would hang. |
| Fail at once | The same, and one shard would block the events of all others. |
| Remember the unlisted replicas of the primary | Misses one that was attached during an outage, or behind a relay. |
| **Deliver the saved events of all shards, then fail** | Loses nothing, and the checkpoint continues. Disconnected replicas get 3 s, for a switchover. |

The shard is also `waiting` without connected replicas, and refuses `--at TIME`. A replica behind an unlisted relay counts as connected: it would receive that server's own transactions.

**Left.** With a pending transaction, a bounded reader ends before it with 0, as documented, also if the receivers are stopped. It then has all that any quorum of listed replicas has, and
`status` and the alert report the wait. `discovered-servers.md` covers an unlisted server that is promoted while a quorum stays connected to the former primary.

**Cost.** One more round trip for a bounded reader, and one poll of each MySQL server. **Test.** `MysqlTopologyTest`, `MysqlStopTest`.
