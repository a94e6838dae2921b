# Snapshots come from the primary

**Problem.** A snapshot was read from a replica, and the replica's logs were audited to infer that it had the primary's rows. Logs cannot prove that. Three scripts gave
wrong rows: a GTID committed in advance, a skipped swap of two columns, and a filter whose transactions were purged. `FLUSH SLOW LOGS` on both replicas blocked every snapshot.

**Design.** The leader opens a read view on the server whose history it has verified. `gtid_executed` before it is a lower bound of its content. `gtid_owned` and
`gtid_executed` after it are an upper bound; `gtid_executed` alone is not, since InnoDB commits first. The position is the entry that completes the upper bound. The rows of the
transactions in between are read from the shard's own log, and replace the view's rows by key. So waiting for the overlay is also waiting until the position is saved.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The upper bound | Owned and executed GTIDs | The binary log offset needs a second reader to become a GTID set. The cost: a session that holds a `gtid_next` keeps snapshots waiting. The tests use that as their lock. |
| Which member | The leader | Any member would have to guess the primary, and could read a promoted server before its history is verified. One member also makes the throttle shard-wide. |
| A table without a key | A second view counts the touched rows | Retrying until no write falls in the window fails on a busy table, where some commit nearly always owns a GTID (reasoned, not run). One view cannot tell whether an equal row is the inserted one. The second view must only avoid writes to those same rows. |
| The metadata lock | Ranges of the primary key, each in one packet with `ROLLBACK TO SAVEPOINT` | One statement for each table makes writes wait behind DDL for a second, or ten if the server is paused. It remains for keys without ranges. |
| DDL between two ranges | Wait until `gtid_executed`, read under the lock, is saved, and check the history; read ahead meanwhile | Checking at the end sends wrong columns first. `Com_alter_table` counts a statement at its start. Without reading ahead, a lag of 1 s would allow 256 KiB/s. |
| A key's literal | Look the last row up by it, and fall back to one statement with an offset | Trusting the conversion: `cp932` has two codes for some characters. |

## Wrong guesses

- **An ordered scan of a partitioned table omits a rebuilt partition without an error or warning.** After `REORGANIZE PARTITION`, an old view returned 1 of 3 rows through
  `FORCE INDEX (PRIMARY)`; a scan without an index gets 1412. An existing test caught it. Each partition that the view lists is now probed after the last range.
- **An old view does not survive an instant `ADD COLUMN`:** MySQL 8.4.2 gives 1412. So only changes of indexes, defaults and comments spare a snapshot its restart.
- **The first seeded test never ended.** Its writers outran the replicas, the lag grew to 119 s, and each attempt waits for the lag. That was the test's fault, but a 10 s limit on
  retries would have allowed one attempt under a steady lag, so there are now at least five. The reader also logged only the last server's refusal, which hid the leader's.

## Measurements

`benchmarks/mysql/snapshot_cost.py`: 3 million rows, 400 open-loop writes/s on skewed keys, `server_heap=64MB`. All processes shared 4 cores of a machine that other work
overloaded (load 17 to 55). Runs alternate, and each snapshot's rows were checked.

| Run | Seconds | Primary's cores, with / without | Write p50 (ms) | p99 | Longest |
|---|---|---|---|---|---|
| 1 | 27.8 | 0.50 / 0.36 | 2.3 / 1.6 | 35 / 17 | 110 / 86 |
| 2 | 25.6 | 0.53 / 0.36 | 2.0 / 1.4 | 23 / 9 | 461 / 30 |
| 3 | 20.4 | 0.48 / 0.31 | 1.5 / 1.1 | 16 / 16 | 351 / 58 |
| 4 | 24.0 | 0.53 / 0.37 | 1.7 / 1.4 | 13 / 8 | 228 / 39 |

That is about 1.3 µs of the primary's CPU for each row. The longer tail includes the consumer's JVM and its output file on the same cores and disk; I did not separate them.

Without the throttle, three runs took 21.7, 26.9 and 22.2 s, and added 0.15, 0.07 and 0.16 cores. The load was then about 75, and p99 without a snapshot reached 789 ms, so these
show no gain of the throttle by itself: one consumer on 4 busy cores is probably the limit. It is kept as a bound for many or fast consumers, which I did not measure.

Other runs, each compared with the primary after its stream:

| Load | Snapshots | Seconds | Wrong |
|---|---|---|---|
| 14 writers on two keyless tables and a keyed one, 4 of them XA, commits delayed by 20 ms | 6 | 1.5 to 2.9 | 0 |
| 8 writers of one identical keyless row | 1 | 1.3 | 0 |
| `binlog_order_commits=OFF`, all at once | 12 | 4.8 to 9.0 | 0 |
| Both replicas delayed by 17 s | 1 | 47 | 0 |

Identical rows can still keep a keyless table from ever getting a count; the error then asks for a primary key.

**Tests.** `MysqlSeededSnapshotTest` (it fails with the overlay removed), `MysqlSnapshotTest`, `SnapshotChunkTest`.
**Cost.** The package grew from 1,100 to 1,800 lines. The replica audits that served it are gone.
