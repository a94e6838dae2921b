# A load generator that checks every answer

Problem: 40 generators send 300,000 requests a second from separate machines. Each answer must be checked, with no shared state and
no shared clock, and one stalled shard (0.4% of the traffic) must not hide in the percentiles.

All figures are from one 32-core virtual machine whose load average was 30 to 50 from other work. CPU times are usable; latencies
are not.

## What a row holds

| Option | Verdict |
|---|---|
| Each key has one writing generator, which knows its value. | Not built. Hot rows would never be contended across routers, which is where lost updates come from. |
| Random values, with a log of writes checked afterwards. | Not built. 360 million records for 20 minutes, and it needs comparable clocks. |
| Values are a hash of table, key and column name; updates add 1 to `revision`. | Chosen. |

Increments commute, so any generator may write any row. A revision that a process has seen is a floor for its later primary reads,
and each table's `SUM(revision)` before and after must match the sum of all generators' acknowledgements. The price: a read that
misses only another generator's write passes, and a lost and a repeated write in one table cancel in the sum. The consumers'
per-row continuity check and the fault harness's exact check cover those.

## Skew

Zipf over tables and then over a table's keys puts about 1% of all traffic on one row. On 256 shards that is 3,000 requests a second
on a shard whose fair share is 1,170, so every run would be a hot-shard run (calculated, not run). The generator draws the shard
uniformly, and the row by Zipf within (table, shard).

## Prepared statements

Preparing everything would be 5,000 tables x 8 statements x 384 connections a router. Only the 64 busiest tables are prepared, on
first use, and idle connections are a stack so that few are ever used. The first trial, against MySQL 8.4, still reached its global
limit of 16,382 statements, after one slow moment had drawn in every connection.

## Classifying latency

A failover or a schema change is known only after the requests that it delayed. A histogram per shard and second is 600,000
histograms a generator. Instead each request is kept as 8 bytes (72 MB for 20 minutes) and classified at the end, against what the
generator's own router showed in `SHOW SHARD VERSIONS`.

Wrong guess: capping the connections that one shard may hold would isolate a stalled shard. Multi-shard reads were charged to their
first shard, so those waiting for another shard, or retrying through a column rename, could fill a healthy shard's quota. The fault
harness reported up to 6.5 s until writes resumed after a kill (70 kills, two faults at a time). They now have a quota of their own.
In a later run, with three faults at a time and a newer product build, the worst of 66 kills was 0.22 s.

## Cost

The goal was a few microseconds a request. That was missed.

| Rate on one thread | Thread CPU per request | Send delay p50 / p99 |
|---|---|---|
| 7,500/s, 16 shards, 5,000 tables | 44 µs | 0.10 / 6.4 ms |
| 7,500/s, 1 shard, 300 tables | 54 µs | 0.08 / 0.67 ms |
| 30,000/s, 1 shard, 300 tables | 25 µs | 0.06 / 2.7 ms |

In the first run `perf` put 65% of the thread in the kernel and 32% (14 µs) in compiled Java, of which `checkRow` itself was about
1.3 µs. The MySQL protocol allows one statement at a time on a connection, so each request costs a write, which on loopback runs the
receiver's TCP path too, and a read. Exact pacing adds a timer wake-up for each arrival. Sending on a coarser tick would save those,
but would hand the router batches that real clients do not, and flatter it. At the full load the generators use about 13 cores.

A consumer that caught up on 1.65 million inserts and 80,000 schema events used 6.1 µs of process CPU an event, JVM start included.
Loading 16 shards of 5,000 tables and 100,000 rows through two routers took 52 s.

## The generator stalled as the measurement began

At a quarter of the load, its own send delay had a p99 of 52 and 169 ms in two 20 s runs, all in the first seconds. So short runs,
including the first comparison with the baseline, may have measured the generator.

| Change, cumulative | Send delay p99, ms |
|---|---|
| No branch on "is measuring"; the compiler's log showed the loop deoptimized there | 77: not the only cause |
| No uncommon traps (`PerMethodTrapLimit=0`), and two threads | 33: no deoptimization, and still a stall |
| Instead, no consumers on the machine | 3.3 |
| Consumers at low priority, 80 s of warm-up | 3.7, and 2.9 with the trap limit |

Six consumers that meet their first schema change probably take all cores for a moment. The stalls returned in later runs with 15 to
20 s of warm-up (30 to 91 ms) and with 50 s (12 and 25 ms), but not with 70 s (one run). Their cause is not established. At full size,
with 1.5 consumers a machine, the send delay's p99 was 4 to 7 ms.

## What is left of its CPU

A profile of one thread on stand-ins (async-profiler, 12,000 requests a second offered, 34 µs each, on a busy machine whose cluster was overloaded):

| Part of the thread | Share |
|---|---|
| `sendto`, which on loopback includes the receiver's TCP input | 29% |
| `epoll_pwait2`, with its timer and context switches | 15% |
| `recvfrom` | 6% |
| Checking every value | 4% |
| A table's first statements, drawing requests, assembling packets | 3% each |

Half is the kernel's work for one exchange on one of many connections, and no other part has over 5%. Nothing was changed. A poll interval should save part of the 15%, but would add its own delay to
every measured latency; it was not tried.
