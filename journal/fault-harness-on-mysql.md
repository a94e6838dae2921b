# Checking the five promises on MySQL

**Problem.** `bench faults` ran only on stand-ins. `demo --mysql` wrote to MySQL directly and checked promises 1, 3 and 4, so nothing checked routed queries under faults.

| Option | Verdict |
|---|---|
| Extend the former MySQL demo (one table, its own checkers) | No. It would have needed a second linearizability, structure and stream checker. Its checker remains for `MysqlFaultTest`, in the tests. |
| The stand-ins' load, schema driver and checkers, with the backend behind `LoadTarget` and `CheckedRun` | **Chosen.** It needed direct DDL, MySQL's faults and one more oracle, the final primary's binary log. |

## What the checkers had to allow

Each of these is MySQL's own behaviour, and `MysqlHistoryTest` shows that the neighbouring fault is still caught.

- **A replica can be ahead of its primary.** A semi-synchronous primary sends a transaction before it commits it. So a replica read gives no lower bound for a later primary read. It must still not
  precede the write, or show a revision that the final primary lacks.
- **A primary shows a definition before it is saved.** Only a router's view, not its reads, supersedes a version for its replica reads. A direct statement's OK supersedes the version for primary reads,
  but does not count as saved.
- **An asynchronous primary shows writes that a failover loses.** Such reads keep their bound against staleness, and lose the other one, from the start of that fault until the promotion.

With semi-synchronous replication throughout, MySQL itself would protect acknowledged writes, and the routers' confirmations would go untested. So two faults switch it off before they stop the receivers.
Direct DDL waits for those, since its OK would then promise nothing.

## Wrong guesses and failures

- **`RENAME COLUMN a TO b, RENAME COLUMN b TO a` is no swap of equal definitions:** the names change their order, which any guard sees. The probe also moves the columns.
- **A parallel applier takes 60 s to stop** if its receiver has stopped inside a transaction. One failover took 128 s, with `sync_relay_log=1`, where a receiver spends most of its time inside one.
  The harness's replicas apply serially. `bench fleet` keeps MySQL's default.
- **`sync_relay_log=1` on every second shard,** to cover both kinds of confirmation, made writes wait 2 to 3 s on a shared disk, which counts as a blocked query. It is now an option.
- A former primary that restarts writable breaks the manual's step 4. The fleet persists `super_read_only` on every server, and clears it only in memory.
- The set-up's tables are recorded as saved beforehand, since a router's first view counted as a change.
- mysqld did not restart once, since another process had reused the id in its stale socket lock. The file is now deleted first.
- The first planted fault gave the executor no tables at all. Merged reads then failed outright, which shows nothing about the checkers. It now accepts any definition, except when a router asks for the version.

## Blocked queries

Three of four long runs reported waits of 2 to 3 s on unchanged tables. **The wrong guess** was that a busy machine alone explained them: the harness got a
warm-up, and two tests tolerated the violation. Both are gone. A list of the slow requests by time and shard, from two demos and a fault run at once on six
cores of a loaded machine, showed two causes:

| Cause | Before | Fix | After |
|---|---|---|---|
| A client's prepare went to any shard, and waited there for a failover | Reads of the healthy shard waited for up to 4.3 s, and all ended with the other's promotion | Such a statement moves on after a refusal, or 500 ms of silence | None above 0.5 s |
| A new router loaded 700 classes on its query loop | The first writes took 1.5 to 2.8 s | It parses and plans scratch statements, and loads the path's packages, before it listens | 0.8 to 1.8 s |

The write of 10 s was none: a failed request, here error 9005, is recorded with that latency.

## Findings

- A lagging replica answered under the names from before a swap of equal definitions, after the router's view had the swap: 9 reads of 113,000 requests in the first run with that check. A replica must now have executed the last saved change of the table.
