# The steady workload on MySQL

## Problem

In [the first run](executor-placement.md) even direct connections were 1.2 s behind at 15,000 requests a second, and routers 8 s.

## Two changes

Both were measured on 2 shards at 3,750 requests a second, on 8 cores of a loaded machine, in runs of 6 to 10 s.

**The fleet's caches.** An open-file limit of 20,000 had silently reduced `table_open_cache` from 32,000 to 8,995, in 16 instances. A third of a
primary's statements opened their table, and opening was 23% of mysqld's profile. Most of that read the definition from storage, although
`table_definition_cache` was large enough: the dictionary's own cache is sized by `max_connections`. With one instance and 6,000 connections,
not timed apart, opens fell from 5,294 a run to 5, mysqld from 727 to 489 µs a request, and the read p99 from 2.2 to 1.1 ms.

**Clients' prepares.** Each took the path of statements with session state: `BEGIN` and sentinels, the prepare and `ROLLBACK`, always on the primary.
New connections caused one for every ten requests, and a backlog brings more cold connections into use. A plain statement is now described without a
transaction. The first run after a short warm-up had a read p99 of 901 ms before and 12 ms after, and the second 20 and 5.0. These are single runs that did
not alternate, and the warm-up was 3 s longer after, so the size of the gain is uncertain.

## Figures

32 dedicated virtual cores ran everything: 16 semi-synchronous shards of three mysqld and 5,000 tables, and two routers of two loops with default settings.
**The data was on tmpfs, so `fsync` cost nothing.** Each row is one run with a rollout. None had a failed request or a wrong answer.

    TMPDIR=/dev/shm benchmarks/mysql/routed_queries.py --subjects direct schemalog --repeats 1 --jit-seconds 44 \
      --scenarios rollout lock --rate 6000 --warm-up-seconds 8
    TMPDIR=/dev/shm benchmarks/mysql/routed_queries.py --subjects direct schemalog --repeats 1 --jit-seconds 44 \
      --scenarios rollout --confirmations 1 --rate 10000 --further-rates 15000 20000 30000 --seconds 12 --warm-up-seconds 6

Of the first command, only the runs below were made, through a wrapper that shortened two of them.

| Requests/s | Seconds | Path | Read p50 / p99, ms | Write p50 / p99, ms | mysqld; servers; routers, µs |
|---|---|---|---|---|---|
| 6,000 | 60 | Direct | 0.49 / 1.41 | 1.25 / 2.59 | 741; 222; 28 |
| | 60 | Routers | 1.10 / 4.02 | 4.02 / 7.90 | 1,225; 278; 333 |
| | 30 | Routers, `confirmations: 0`, after a restart | 1.08 / 6.21 | 3.65 / 9.54 | 1,135; 374; 314 |
| 10,000 | 12 | Direct | 0.53 / 1.97 | 1.42 / 4.29 | 761; 293; 44 |
| | | Routers | 5.7 / 61 | 14 / 100 | 1,413; 314; 309 |
| 15,000 | 12 | Direct | 0.58 / 1.93 | 1.56 / 4.00 | 713; 150; 16 |
| | | Routers | 1,352 / 1,794 | 1,442 / 1,860 | 1,237; 223; 246 |
| 20,000 | 12 | Direct | 0.61 / 42 | 1.64 / 44 | 667; 123; 12 |
| | | Routers | 4,522 / 5,439 | 4,588 / 5,472 | 902; 150; 188 |
| 30,000 | 12 | Direct | 909 / 1,212 | 909 / 1,212 | 611; 87; 7 |

The routers' run at 30,000 was ended by the sitting's time limit, and has no result.

**A metadata lock,** at 6,000 a second for 16 s, with two locks of 3 s: no error. The other tables' read p99 of a second had a median of 3.58 ms before
a lock and 4.46 during it, which is 1.25 times. Over the whole run it was 25.6 ms, so there was a stall outside those seconds, mostly on shards under DDL.

**CPU for a point select,** in µs, on 8 cores of a machine with a load average of 12 to 55. Two alternating runs of 8 s:

    TMPDIR=/dev/shm benchmarks/mysql/routed_queries.py --scenarios cpu --shards 2 --tables 64 --routers 1 \
      --point-select-rate 6000 --seconds 8 --warm-up-seconds 4 --jit-seconds 30 --repeats 2

| Path | Proxy, text | Proxy, prepared | mysqld, text | mysqld, prepared |
|---|---|---|---|---|
| Direct | | | 167, 121; later 164, 164 | 146, 128; later 155 |
| Two HAProxy hops | 104, 110 | 98, 106 | 160, 158 | 146, 144 |
| Router and servers | 162, 131 | 129, 138 | 231, 236 | 182, 210 |
| The same with `confirmations: 0`, one run | 150 | 126 | 212 | 167 |

ShardingSphere-Proxy fell 7 to 10 s behind in all four runs, and failed requests in three. Its 243 to 391 µs are therefore no valid comparison.

## What limits the targets

- **The machine.** Direct MySQL takes 600 to 750 µs a request here, replication included, and fell behind at 30,000 a second.
- **The four query loops.** At 250 to 330 µs a request they are full at 12,000 to 16,000 a second. The profile is flat, and sends are its largest part, a fifth.
  More loops alone cannot reach 15,000, where all processes already asked for 26 cores.
- **Pins of rare tables.** A primary's pool gets about 70 requests a second of 6,000, so most of the 5,000 tables stay unpinned for minutes. On 2 shards,
  after three minutes, a primary still made a pin for 6% of its statements, and for 20% of its writes, which also query the dictionary. So the p99 is that of a
  statement with a pin. Executors in servers would need a quarter of these pins; that was not measured.
- **Writes** take three round trips, and then wait until a replica has executed them.
- **Reads of four shards** have a median of 10 ms, also at 1,500 requests a second, against 0.8 ms direct. The cause is unknown; the version lookup of a
  new pin is the suspect. They are 0.5% of the requests, which is half of those above the p99.
- **Servers** take 1.3 cores or more without executing anything. One opened 8 binary log connections a second to its primary.

## Wrong guesses

- The buffer pool, serial appliers and hot rows. None was changed, and direct connections now sustain 15,000 a second.
- That a backlog grows the pools. In the collapse on 2 shards, the primary went from 49 to 56 connections.
- ZGC. On 2 shards it was 2% of a router's profile, with 50 MB live, while the compilers were 22%. Routers of 16 shards were not profiled.
- That confirmations are the main cost. Without them the median read was 0.02 ms faster.
