# Where a packed server's CPU time goes

**Problem.** Servers spent 211 µs on a query, and 200,000 queries/s on 32 cores leave them 50. After the [shared log](shared-log.md) and shared datagram paths they spend 76 at 140,000/s, with every socket polled at once.

| Part of a server process at that rate | Share |
|---|---|
| Sending datagrams | 21% |
| Receiving them, and `epoll_wait` | 13% |
| Reads: the guard, the plan, the lookup and the reply | 21% |
| Raft and applying entries, with 4% for writing segments | 14% |
| Executing writes | 4% |
| Committing the write-ahead log | 7% |
| Garbage collection | 2% |

No method of ours has more than 3.4%. The largest are first touches of a shard's or table's objects, which suggests cache misses; the machine has no counters to confirm that.

## Changes

| Change | Own gain | Cost |
|---|---|---|
| One plan cache a process, sized by the heap, instead of 2,048 slots a loop | Finding and compiling plans fell from 3.5 and 5.2% of the profile (128 shards, 1,000 tables) to about 1.5% (256 shards, 500 tables). The runs differ, so this is an estimate. | A slot for each 64 KiB of heap limit, and at most 131,072 plans. |
| Half of a machine's cores for all its servers' loops: 5 a process on 32 cores, not 16 | With the log in memory at 140,000/s, 4 loops took 75 µs, 6 took 80 and 8 more. Five was not compared with them. | A loop has more shards, so one hot shard delays more others. |
| Three consecutive shards to a loop | Not measured. With a multiple of three loops, all leaders ran on a third of them. | None |
| Checkpoint intervals that differ by shard, by up to a half | Not measured: the runs were too short for a checkpoint. Before, 169 of 192 servers wrote one at once. | Up to 24 MiB to replay instead of 21. |
| Packing by default above eight shards | Four to six times the capacity of a process a server. | A crash of the JVM fails over all its shards. |

## Rejected

- **A hash index for lookups.** With 64 trees of 100,000 rows, a dependent random lookup took 2.0 to 2.7 µs, and 0.8 to 0.9 in an open-addressing table that stores each key with its row. Finding rows is 4% of the profile,
  so the gain is about 2 µs a query, not the expected 5. It would add about 40 bytes to each row, a second update to each write, and could not serve snapshots.
- **Loading all cache lines of a node before its search:** 1.9 to 2.2 µs cold, but 190 ns instead of 140 on hot rows.
- **Stage-by-stage batches** were not built. They would overlap the misses of finding the table, its identity and its row, which are together 9% of the profile, and each shard has less than one request in a poll.
- **Moving servers between loops by load** was not built, since their sockets and datagram paths belong to a loop.

**Open.** `TableLineages.getIdentity` still takes up to 3%. One `RENAME TABLE` of 5,000 tables holds the leader's loop twice for about 0.7 s: for decoding and checking it, and for decoding and applying it.
Decoding is a third of that, so moving only that to another thread would not end the stall.
