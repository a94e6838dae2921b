# Measured performance of 0.3.0

Every figure is with `fsync` and all answer checks on, and with one process a server unless it says *packed*. No run had a wrong answer.
[Benchmarking](../docs/benchmarking.md) explains the commands and what they check. Times are in ms unless marked.

| Hardware | Description | TLS |
|---|---|---|
| **Full** | Virtual machines on shared hosts: 40 of 6 cores for routers, generators and consumers, and 96 of 4 cores for the 768 servers. Packed: 12 of 8 cores instead of the 96. | yes |
| **Quarter** | 64 shards, 10 routers and 60 consumers, on 10 and 24 such machines. | yes |
| **One machine** | A virtual machine with 32 cores, on loopback; otherwise idle unless marked *busy*. | no |

The separate machines are joined by a user-space tunnel that uses their own cores, and in most runs some lost 10 to 46% of their CPU time to
their hosts. Absolute times change from day to day, so targets are multiples of **the floor**: the p99 of a bare TCP echo at the same request rate,
from the routers' machines to 12 others, with one connection for each pair. It was 13.4 before the long run and 11.0 after; the lower counts.

## The full load

256 shards of 5,000 tables and 100,000 rows, 40 routers, 60 consumers and 300,000 queries/s during a rollout of the ten busiest tables, as under
"Several machines" in [benchmarking](../docs/benchmarking.md). Each column is one run, all within an hour and with the same generator. Only the first had replicas
of 20 shards 90 s behind, and 16 primaries killed as the change reached their logs.

| | 20 minutes (d62201a) | Release 0.2.0, 60 s | Packed, 60 s (dd7c49a) |
|---|---|---|---|
| Requests; failed | 361 million; 0 | 18 million; 0 | 18 million; 0 |
| Generators merged; tables audited for lost writes | 40; 5,000 | 40; 5,000 | 40; 5,000 |
| Read p50 / p99 / p99.9 | 5.5 / **27** / 110 | 8.9 / 49 / 144 | 26 / 1,114 / 1,507 |
| Write p50 / p99 / p99.9 | 9.3 / **37** / 212 | 11 / 61 / 174 | 54 / 1,229 / 1,614 |
| Busy cores, servers + routers | 80 + 39 | 85 + 38 | 30 + 30 |
| Packets/s of a router's machine; of a server's | 20,400; 13,800 | 24,600; 15,600 | 13,400; 49,500 |

The short runs change a shard twenty times as often, and the second had more machines with steal time, so the comparison favours the first.
In the long run, the median router's read p99 was 20 and one router's was 483. **Packed servers do not carry this load well on 12 of these machines.**

![Latency through the rollout](rollout-latency-0.3.0.png)

## When a machine fails

A quarter of the load with pooled clients (`bench run --pool-size 10 --connections 250`), one run of 180 s for each release. A machine of eight
servers was killed, cut off, paused, slowed by 200 ms and powered off in turn. Read p99 over the run was **22, against 471** for 0.2.0, and no request failed.
The kill was the exception: its slowest write took 1.2 s, and its worst second was worse than with 0.2.0.

![Latency while machines fail](failover-latency-0.3.0.png)

## Targets

| # | What | Target | Measured | Met | Hardware and command |
|---|---|---|---|---|---|
| 1 | p99 at the full load | Reads 2x the floor and half of 0.2.0's; writes 2.5x; p99.9 4x; none wrong or failed | Reads 2.4x and 0.55 of 0.2.0's; writes 3.4x; read p99.9 10x; none | **Latency: no** | Full |
| 2 | The same, packed | Reads 1.5x, writes 2x | About 100x; at a quarter, reads 31 | **No** | Full; Quarter on 3 machines |
| 3 | Busy cores | 80; packed 50 | 119; packed 60 | **No** | Full |
| 4 | Highest rate with a p99 of 5 for reads and 10 for writes | 40,000/s; packed 100,000 | 20,000/s holds, as for 0.2.0, in two runs each; the limit was not searched. Packed: not measured. | **No** | One machine, `benchmarks/compare-builds.sh` |
| 5 | Router CPU a point select | 20x less than ShardingSphere-Proxy; 5,000 tables within 10% | 12.5x prepared (26 µs), 15x text; 5,000 tables +21% and +1% | **No** | One machine (busy), `benchmarks/shardingsphere/run.py` |
| 6 | Server CPU at 10,000 queries/s on 64 shards | 0.65 of 0.2.0's; packed 0.5, and 40 MB a server | 1.05 and 1.09; packed (busy) 1.6 and 2.1, and 56 MB | **No** | As for 4 |
| 7 | Saved change acknowledged by all routers | p99 3x the floor; always under 10 s | p99 60, with the return trip; at most 0.5 s from the log entry | **p99: no** | Full, `bench report` |
| 8 | Live stream lag | p99 500; packed 100 | 358; packed 354, and 86 at a quarter | Yes; **packed: no** | Full |
| 9 | A primary falls silent | Writes 0.7 s, reads 0.2 s; no other election | Slowest write 0.57 s paused, 0.73 s cut off, 1.0 s after a power loss. Reads of a paused shard: p99 83 to 165, at most 420. No other election in the 20 minutes, but three in their warm-up. | **In part** | Quarter; one machine (busy), `benchmarks/silent-primary.sh` |
| 10 | Cold start and restarts at peak | No failed request; p99 2x after 10 s | None failed at the full load's cold start, or in `cluster restart` at 5,000/s. A cold cluster that shares its cores had a p99 of seconds. | **p99: no** | Full; one machine |
| 11 | Unchanged tables under DDL | p99 1.2x; a million-row index in 15 s | Median for reads: type change 1.3x, index 1.5x, 5,000-table migration 1.0x, a reader catching up on the same cores 3.9x. The index: 9 to 17 s. | **No** | One machine, `benchmarks/unchanged-tables.sh` |
| 12 | 40 routers start; 256 shards resume 6 hours back | 2 s each | Not measured on this release | | `bench cold-start`, `benchmarks/streams/resume.py` |
| 13 | 1,024 shards at a million queries/s, packed | Reads 2x the floor | Not measured | | |

A server's PSS after the long run was 124 MB at the median and at most 141 MB, against a target of 120 MB.
At twice its capacity a cluster should complete 90% of it. That is not shown: in two of three surges on a busy machine, the throughput fell by about half while routers shed (`benchmarks/overload.sh`).

The bytes of notifications (0.8 MB for a one-table rollout) and the consumer's CPU (11 to 14 times less than Debezium) were measured on earlier releases;
[their journal entry](performance-0.2.0.md) has the method.
