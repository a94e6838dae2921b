# The measurements of release 0.2.0

The targets and their numbers are those of that release.

Every figure is with `fsync` and all answer checks on. [Benchmarking](../docs/benchmarking.md) explains the commands and what
they check. No checked run had a wrong answer or a lost write. Times in tables are in ms unless marked.

| Hardware | Description | TLS |
|---|---|---|
| **Full** | 136 AMD EPYC virtual machines on shared hosts: 40 of 6 cores for routers, generators and consumers (at low priority), and 96 of 4 cores for the 768 server processes. They had the least steal time of 148; two more were replaced for it before the third run. | yes |
| **Quarter** | 64 shards, 10 routers and 60 consumers on 10 and 24 such machines, not selected. | yes |
| **One machine** | An AMD EPYC virtual machine with 32 cores, on loopback; otherwise idle unless marked *busy*. | no |

The separate machines are joined by a user-space tunnel that uses their own cores, and their speeds differ by up to a factor
of two. A bare TCP echo between four of them takes 1.4 ms with a p99 of 3 to 4 ms at 500 requests/s each. **At a router's 7,500
requests/s its p99 is over 6 ms, and among all machines it is 26 ms at 5,000.** Each table therefore gives the echo
(`benchmarks/round-trip`) that ran beside the load, as the median of the routers' machines.

## The full load

256 shards of 5,000 tables and 100,000 rows, 40 routers, 60 consumers and 300,000 queries/s, with settings equal to the defaults,
as under "Several machines" in [benchmarking](../docs/benchmarking.md). A rollout changed the ten busiest tables, replicas of 20 shards
were set 90 s behind, and primaries were killed as the change reached their logs. In the long run a further consumer caught up
from ten minutes back, and a machine of eight servers failed.

| | 20 minutes (38c02fc) | Repeat, 150 s | New cluster, 45 s (c3129f4) |
|---|---|---|---|
| Routers whose results were merged | 39 | 39 | 40 |
| Requests; failed; wrong | 351 million; 0; 0 | 44 million; 0; 0 | 13.5 million; 0; 0 |
| Row events checked | 2.1 billion | 295 million | 225 million |
| Tables audited for lost writes | None | None | 4,875 |
| Primaries killed | 16 | 4 | 4 |
| Echo p50 / p99 | 4.4 / 27 | 4.5 / 39 | 4.1 / 20 |
| Read p50 / p99 / p99.9 | 9.3 / **61** / 259 | 9.3 / **65** / 248 | 10 / **64** / 124 |
| Write p50 / p99 / p99.9 | 11 / **80** / 319 | 11 / **98** / 279 | 12 / **70** / 135 |
| Busy cores, servers + routers | 77 + 38 | 78 + 37 | 89 + 41 |

One router's machine failed before its files of the first two runs were collected. The audit needs every generator's file, so in
those runs only the answer and event checks could have shown a lost write.

![Latency through the rollout](rollout-latency-0.2.0.png)

![Latency around a failover](failover-latency-0.2.0.png)

## Targets

Figures marked † are from release 0.1.0.

| # | What | Target | Measured | Met | Hardware and command |
|---|---|---|---|---|---|
| 1 | p99 at the full load during a rollout | Reads 5 ms, writes 10 ms, p99.9 25 ms; 0 wrong; under 1 in 100,000 failed | See above | **Latency: no.** Correctness and failures: yes | Full |
| 2 | p99 of unchanged tables on the shard under DDL | 1.2x | Median of six pairs, reads and writes: type change 1.07x and 1.13x; index build 1.26x and 1.19x; 5,000-table migration 1.66x and 1.38x. Pairs without DDL range from 0.57x to 1.71x. No refusal. | **No** | One machine, `benchmarks/unchanged-tables.sh` |
| 3 | Busy cores | 150 | See above; streams and TLS included | Yes | Full |
| 4 | Router queries per CPU second | 8x ShardingSphere-Proxy; 5,000 tables within 10% | 32 µs against 323 prepared (10.1x), 32 against 404 text (12.5x); 5,000 tables +1% and −5% | Yes | One machine, `benchmarks/shardingsphere/run.py` |
| 5 | One shard at 25,000 queries/s | p99 10 ms; others unaffected | One machine†: reads 4.3 to 5.5, writes 6.9 to 9.0. Quarter: 15 and 38. Other shards' read p99†: 20 against 19 alone. | **One machine only** | `benchmarks/hot-shard.sh` |
| 6 | Saved change visible on all 40 routers | p99 50 ms; always under 10 s | At the full load, with the return of the acknowledgements: p50 26, p99 88. From the log entry, failovers included: at most 251. Without load†: p99 5.5 to 21 in 8 of 9 rollouts, 102 in one. | **p99: not under load** | Full, `bench report`; one machine, `bench notification` |
| 7 | Bytes for a one-table rollout; heartbeats | 3 MB; 100 KB/s a router | 0.79 to 0.86 MB†; 5.8 KB/s | Yes | One machine, `bench notification --shards 256 --routers 40` |
| 8 | Router cold start; all reconnecting | 3 s, 2 catalogs' bytes, 64 MB; no definition resent | From process start to a query on all shards, 40 routers at once: median 3.0 s, range 1.2 to 5.2 s. Subscribers alone†: 362 KB (one catalog is 2.3 MB) and 14 MB of heap; all 40 reconnect in 2.7 to 3.0 s and fetch only the new definition. | **Time: half of the routers** | Full, `bench cold-start`; as for 7 |
| 9 | History per changed table | 2 KB | At most 620 B of log, 628 B of checkpoint, 1.5 KB of heap†. Debezium: 3,352 B. | Yes | `bench history` |
| 10 | Rows to JSON per CPU second | 8x Debezium | 2.7 to 3.5 µs against 36 to 41 (11 to 14x). With 5,000 interleaved tables†, 6.4 µs. | Yes | One machine (busy), `benchmarks/debezium/run.py` |
| 11 | First event after resuming 6 hours back | 1 s for one shard; 5 s for 256 | One shard (TLS): 0.42 to 0.52 s, and up to 1.02 s on an installation's first runs. Debezium: 4.7 to 5.6 s. An event of each of 256 shards: 2.6 to 3.9 s on one machine (busy, TLS, short logs); 5.8 to 9.1 s on Full (4 cores, 20 minutes back, 8 servers down). | One shard: yes. **256: no** | `benchmarks/streams/resume.py` |
| 12 | Live stream lag, 60 consumers | p99 500 ms; a catch-up leaves target 1 intact | p99 446 to 467. Four readers catching up moved read p99 from 1.9, 2.0 and 2.7 to 2.1, 2.2 and 1.8; on four busy cores, from 3.8 to 5.4. | Lag: yes. **Catch-up: with spare cores** | Full; one machine, `benchmarks/streams/catch_up.py` |
| 13 | Writes resume after losing a primary | 1.5 s after a kill, 3 s after a silent loss | Full: no write around the 24 kills took over 0.69 s, and no client saw an error; two unplanned stalls took 2.4 and 3.4 s. 28 silent losses on one machine, at 825 queries/s a shard: 1.7 to 2.3 s. | Yes, except the 3.4 s | `bench run`; `bench faults` reports the same times |
| 14 | Server PSS | 120 MB | After the long run: median 112 MB, at most 120.3 MB. After its repeat: p99 125 MB, at most 126 MB. | **Not on every server** | Full, `bench monitor` |
| 15 | 1,024 shards, 160 routers, 20,000 tables | 6 to 9, scaled | 13.6 MB a rollout (target 48 MB); heartbeats 23 KB/s; 31 MB of heap. Visibility p99 on each machine's routers: median 45, worst 235. Median cold start 4.5 s, or 8.5 s with three on a machine at once. Reconnection 4.5 to 13.7 s, with no definition resent. | Bytes and heap: yes. **Times: no** | 40 machines of 6 cores, `bench notification --cluster` |

## Latency against rate

**The highest rate that holds target 1's latency at a quarter of the size is 15,000 queries/s, on one machine.** On separate
machines no rate tried holds it, and neither does the echo. All runs are during a rollout.

One machine, `SHARDS=64 ROUTERS=10 CONSUMERS=60 benchmarks/rollout-load.sh`, commit ea686f0, three runs of 12 s a rate. The host
withheld CPU time in the last one listed, which holds the target at no rate.

| Queries/s | Read p99 | Write p99 |
|---|---|---|
| 15,000 | 3.8, 3.7, 14 | 6.4, 6.6, 19 |
| 20,000 | 3.3, 8.3, 23 | 6.3, 11, 28 |
| 30,000 | 15, 16, 52 | 19, 20, 61 |
| 50,000 | 34, 90, 8,225 | 40, 99, 8,290 |

Quarter, commit c3129f4, one run of 15 to 20 s each. A quarter of the full load is 75,000 queries/s.

| Workload | Queries/s | Echo p50 / p99 | Read p50 / p99 | Write p50 / p99 | Server + router cores |
|---|---|---|---|---|---|
| `steady` | 5,000 | 1.9 / 6.2 | 2.8 / 8.5 | 6.2 / 14 | 4 + 2 |
| | 25,000 | 1.9 / 5.9 | 2.7 / 15 | 5.9 / 19 | 11 + 5 |
| | 75,000 | 4.0 / 14 | 7.1 / 37 | 12 / 43 | 23 + 10 |
| | 110,000 | 3.9 / 16 | 8.3 / 143 (the generator's own p99: 91) | 13 / 148 | 23 + 12 |
| | 150,000 | 7.9 / 24 | 18 / 154 | 24 / 196 | 26 + 15 |
| | 200,000 | 7.9 / 27 | 930 / timeout | 1,114 / timeout | 28 + 16 |
| `hot_rows` | 41,000 | 2.4 / 11 | 3.5 / 19 | 8.2 / 37 | 14 + 7 |
| `billing` | 25,000 | 2.2 / 9.5 | 3.6 / 13 | 10 / 44 | 21 + 6 |
| `multi_shard` | 25,000 | 2.9 / 11 | 5.7 / 22 | 8.7 / 25 | 17 + 8 |

At 200,000 queries/s requests queue, and 357,000 of 7 million time out. None failed at a lower rate.

## The baseline against the current code

Commit b0c6693, the first complete version, against c3129f4. Quarter, 75,000 queries/s during a rollout, five runs of 15 to 20 s each,
interleaved. Both clusters stayed up, and one generator build drove both.

| | Baseline | Current |
|---|---|---|
| Read p50 | 11.3, 7.9, 9.7, 9.1, 6.9 | 7.1, 5.7, 5.1, 7.2, 4.5 |
| Read p99 | 57, 57, 57, 4,489, 214 | 37, 82, 90, 114, 84 |
| Write p50 | 17.5, 12.2, 14.0, 13.1, 10.4 | 11.8, 10.1, 9.2, 11.7, 8.5 |
| Write p99 | 74, 67, 60, 4,686, 229 | 43, 89, 96, 119, 86 |
| The generator's own p99 | 3, 5, 4, 13, 7 | 4, 30, 39, 25, 12 |
| Server machines' busy time, tunnel included | 67, 53, 50, 51, 49% | 53, 54, 50, 51, 51% |
| Server PSS, MB | 202 to 237 (eight servers) | Median 99 to 108 |

The median is lower in every pair, and memory is half. **The p99 is not consistently better:** it is worse in two pairs. Runs this short
are decided by stalls of about 300 ms on single routers' machines, which delay the generator too, and do so more with the current code.

## Other costs

| What | Measured | Hardware and command |
|---|---|---|
| Servers' warm-up | A new server compiles for 60 to 90 s. Without spare cores, requests time out meanwhile: 3,054 and 4,362 in 4 minutes of faults, against 263 with `SCHEMALOG_SERVER_OPTIONS=-XX:TieredStopAtLevel=1`, which costs half as much CPU again once warm. | Four busy cores, `bench faults` |
| Routers and servers on the same machines | A quarter of the load on 10 machines of 8 cores: read p50 19, p99 483. 44,498 requests failed during the warm-up. | `cluster init` without `--router-hosts` |
| DDL beside queries, at the default `ddl_speed` | A million rows a shard: `MODIFY` 84 s; `ADD INDEX` 142 s, against 7 s without queries. 5,000 tables: 29 s a shard. | One machine, `benchmarks/unchanged-tables.sh` |
| Migrating 5,000 tables on 256 shards | 633 s; 70 MB of notifications and 36 MB of heap a router; no failed query | One machine (busy), packed servers |
| Resending every definition instead of deltas | At 2 shards and 8 routers, read p99 289 to 578 against 4 to 18. At 32 shards†, 600 MB a rollout against 23 KB, and a probe's p99 about 17 s against 12 to 21 ms; one of three such runs did not finish. | One machine (busy), `benchmarks/resend-everything.sh`; `bench notification --design resend_everything` |
| TLS† | Router CPU +8 to +31%, server CPU +8 to +28%; p99 within the noise | One machine, `benchmarks/rollout-load.sh --set tls=always`, 4,000 queries/s |
| 768 servers and 40 routers as processes on one machine† | Up in 74 s; 50 GiB; at 3,000 queries/s during a rollout, read p99 5.8 and write p99 8.6 | One run, 200 tables, `election_timeout: 10s` |
| Starting 256 shards, and creating and filling 5,000 tables | 118 and 143 s | Full, `cluster up` and `bench prepare` |
