# Admission on the server

## Problem

The router's `ConcurrencyLimiter` took lock waits and other shards' time for its own queue, and refused other tables' statements.
The server had no admission: all scans shared the event loop, four at a time for each connection, and started however near
their deadline was. At four times the capacity for scans, nearly all of them ran for a while and then failed at 9 s.

The goal: at four times the capacity, 90% of the best rate is answered, and every statement that was sent ends within 1 s or four times
its cost. Beside a hot row, scans or a slow shard, other traffic has no error and at most 1.5 times its p99.

## Design

`ScanQueue` has a queue for each table and cost class, and classes double from 1 ms. A queue runs one scan, and a class two tables.
With cost `c`, a wait of at most `max(0.85 s - 2c, 1.5c)` and a run of `2c` then meet the bound. The first step, of 128 rows, never queues.

The alternatives were rejected on paper; none was built.

| Option | Why not |
|---|---|
| Feedback queues without an estimate | Each refused scan has used the lower classes first. 64 retrying clients and 30 ms each would use up the loop. |
| Earliest deadline, or shortest first, over all tables | An overloaded table's scans are always the most urgent, or the shortest, so another table's scan starves. |
| A fixed number of running scans | A scan of 50 ms is refused because two of 5 s are running. |
| Refusing at once, by the predicted wait | A retry returns after 50 ms instead of 0.85 s, and each costs a first step. Only the 1,025th waiter is refused at once. |
| Refusing writes that scan as early as reads | They also wait for index builds, and bulk loaders rarely retry. They are refused only by their deadline. |

**Shards must agree.** Each shard starts the oldest scan that has not expired when it becomes free, so three shards choose three different
statements and none is answered. `QueryRequest.Cancel` fixes that without any coordination: a shard that is early follows the oldest statement that no other
has refused. A 0.3.0 router sends no `Cancel`, so its scans of several shards lack this during an upgrade. Its own gain was not measured.

**A burst is no overload.** At first that bound applied to every scan, so of eight clients that sent one scan of 0.45 s at once, most had to retry on an idle server.
Admitting by `query_timeout` alone would bring back attempts of 9 s under overload. So the bound applies only to a scan that has waited among more than 16. Judging by the
queue's length at the timeout instead failed on a simulated clock: 64 new scans spread over the cost classes, and the last 16 of each then waited until their deadline.

Lock waits needed only a bound. They never occupied the loop, but 3,000 of them fill the limits on unanswered requests that other tables share.

## Wrong guesses

- A lookup of a large value restarts on the worker thread, and at first queued there as a scan: some of 30 concurrent reads of 8 MB were refused. The
  first step on the worker is now free too.
- The estimate was the latest cost. A scan of about 270 ms then alternated between two classes, so that two ran at once. It now changes
  only when the cost is off by half.
- A scan without an estimate waited for 1.5 times what it had spent. So of two new scans of 1.5 s on an idle table, the second was refused after half a
  second of work. Both now count as a burst. On a simulated clock,
  64 different new ones end within 2.9 times their cost from 0.7 s up, but at 0.3 s in 4.1 times, before and after. The measurements below precede this.
- The first benchmark counted only answers to requests that began after its warm-up. With retries for 10 s, most answers were to earlier ones: it showed 59 to 78%.
  That was corrected together with the estimate, so their gains are not separated.

## Measurements

`benchmarks/overload.py CASE --old OLD/bin/schemalog` on an otherwise idle virtual machine of 32 cores, three cases at once on ten cores each.
0.3.0 and the new build alternated three times; each cell lists the three. The best rate of one build varied by up to 80% between alternations, so
single percentages mean little. No answer was wrong.

| At four times the best rate | Build | Answered, % of best | Slowest attempt, ms |
|---|---|---|---|
| A shard on one core | 0.3.0 | 157, 138, 131 | 111, 179, 199 |
| | f7e066b | 118, 149, 137 | 169, 171, 136 |
| A router on one core | 0.3.0 | 95, 103, 89; later 77, 76, 96 | 293 to 350, with 12,000 to 25,000 refusals |
| | f7e066b; 1a4fdf9 | 82, 97, 86; 158, 78, 99 | 190 to 256, with none |
| Scans of 0.25 to 0.4 s on three shards | 0.3.0 | 57, 60, 71; later 68, 59, 103 | 9,044 |
| | 3764489, waiting up to `2c` | 106, 82, 97 | 1,171, 1,417, 1,311 |
| | 1a4fdf9, waiting up to `1.5c` | 130, 102, 72 | 1,081, 922, 1,237 |

The best rate is that of 768 connections (two for scans), and the overload uses 3,000 (64). A shard gains from larger batches, and a router loses
to more connections. The 1a4fdf9 runs waited 423 s for the host's CPUs, against 15 to 27 s for the others.

| p99 beside 64 clients, over p99 alone | Build | Reads | Writes |
|---|---|---|---|
| A hot row | 0.3.0 | 0.4, 1.8, 2.4 | 0.5, 1.5, 1.1 |
| | 1a4fdf9 | 1.0, 1.1, 1.3 | 0.9, 1.0, 1.2 |
| Scans | 0.3.0 | 1.0, 0.9, 1.9 | 1.0, 1.6, 1.3 |
| | 3764489 | 1.9, 1.1, 1.4 | 1.4, 0.8, 1.0 |
| A slow shard | 0.3.0 | 4.8, 2.8, 3.2 | 2.9, 2.3, 2.5 |
| | 3764489 | 2.6, 2.8, 1.9 | 1.4, 1.7, 1.0 |

- The light load had no error in any run of either build, also at 100 requests a second. So this benchmark does not reproduce the refusals of 0.3.0.
- The p99 alone was higher than with 0.3.0 in most pairs (reads 1.3 to 2.9 ms against 1.0 to 2.1, and once 4.9), which flatters the new ratios. The cause is unknown.
- **The slow shard misses 1.5.** It is stopped for 150 ms and runs for 5, so its answers reach the router's one thread in bursts. That is the likely cause; it was not traced.
- A scan allocates about 1 GB a second, so its server pauses for 0.4 ms every 6.5 ms.
- In a first layout both generators shared four cores, and the slow shard was stopped for 60 ms. The read ratios were 1.1 to 1.5 (hot row), 2.9 to 3.6 (scans) and 1.4 to 3.6.
