# Runs on an otherwise idle machine

## Problem

On the shared development machine, runs of the same commit differed by a factor of two in p99. These runs used an otherwise idle
32-core virtual machine (AMD EPYC), whose host has other tenants. Except in the first attempt, independent benchmarks ran side by side
on disjoint cores, sharing the disk. Runs are short, 6 to 15 s. Times are in ms, and each list is in run order. No run had a violation,
and requests failed only under the overload described next.

## A first attempt that measured the generator and the host

`benchmarks/rollout-load.sh` with 16 shards, 4 routers and 20,000 requests/s, alternating:

| | `baseline` | 6ac8403 |
|---|---|---|
| Read p99 | 202, 246, 35 | 45, 142, 3.3 |
| Write p99 | 222, 264, 38 | 57, 156, 6.1 |
| The generator's own p99 | 57, 43, 17 | 18, 56, 0.43 |
| Server cores | 14.7, 16.3, 10.8 | 11.4, 10.3, 6.5 |
| Seconds that the virtual CPUs waited for the host | 580, 48, 48 | 159, 65, 14 |

Idle inside does not mean idle outside: server CPU for the same work varied by a factor of 1.8. Even in the best run the generator
stalled for 58 ms, which set the p99.9. It ran on the serial collector, so `bench run` now uses ZGC. That change was not timed by
itself and did not remove all stalls: later runs still show send delays of up to 40 ms, cause unknown.

40,000, 60,000 and 80,000 requests/s (one run each) overloaded the cluster, with each single-threaded router at 0.85 cores. The highest
rate that holds the latency target is in the last section.

## Baseline against de81c5a

4 shards, 2 routers, 2 consumers and 8,000 requests/s on 16 cores, during a rollout, after 25 s of warm-up, both generators on ZGC:

| | `baseline` | de81c5a |
|---|---|---|
| Read p50 | 0.42, 0.46, 0.45 | 0.58, 0.53, 0.53 |
| Read p99 | 5.0, 8.5, 8.0 | 3.5, 3.7, 3.6 |
| Write p50 | 1.25, 1.36, 1.36 | 1.86, 1.75, 1.70 |
| Write p99 | 8.0, 13.7, 11.7 | 6.6, 6.3, 6.2 |
| Server cores | 3.2, 3.4, 3.7 | 2.3, 2.2, 2.2 |
| Router cores | 0.94, 0.99, 0.98 | 1.12, 1.03, 1.06 |
| Server PSS, MB | 204, 204, 223 | 84, 84, 84 |
| Router PSS, MB | 239, 227, 206 | 469, 473, 455 |

The tail halved; the median, router CPU and router memory got worse. The likely causes are C1 on servers and ZGC on routers
(`jvm-options.md`). With no soft heap limit a ZGC router reached 1.2 GB. At 4,000 requests/s a limit of 256 MB by itself took PSS from
655-795 MB to 405-440 MB, with no more CPU (two runs).

## TLS between nodes

One shard at 4,000 requests/s on loopback, where most CPU goes to wake-ups (c728e3a). The third pair had the soft heap limit.

| | Router µs a query | Servers' µs a query | Read p99 |
|---|---|---|---|
| Plain | 104, 105, 105 | 189, 198, 182 | 2.8, 4.2, 2.6 |
| TLS | 135, 137, 114 | 243, 237, 197 | 5.7, 3.9, 2.3 |

## One hot shard

`benchmarks/hot-shard.sh`, 25,000 requests/s (c728e3a). The guess that this needs C2 was wrong. The C2 runs came after the others.

| Servers | Read p99 | Write p99 | Light load's read p99, alone | Beside the hot load |
|---|---|---|---|---|
| C1 | 5.5, 4.5, 4.3 | 9.0, 7.2, 6.9 | 2.5, 1.9, 2.0 | 3.6, 3.5, 2.9 |
| C2 | 3.0, 3.6, 3.7 | 5.5, 6.6, 6.6 | 3.6, 4.1, 2.3 | 2.4, 2.7, 2.8 |

A quarter of the light load goes to the hot shard, so these runs do not isolate the effect on other shards.

## Unchanged tables during DDL

`benchmarks/unchanged-tables.sh` (0711a19), read / write p99:

| Round | No DDL | Type change | Migration | Index build |
|---|---|---|---|---|
| 1 | 2.24 / 4.35 | 2.85 / 6.05 | 3.01 / 6.05 | 4.64 / 8.64 |
| 2 | 11.07 / 57.86 | 3.01 / 6.72 | 2.59 / 5.54 | 4.16 / 7.17 |
| 3 | 1.89 / 5.76 | 2.30 / 5.50 | 2.56 / 5.54 | 3.54 / 6.82 |

Round 2's control had an unexplained stall of 186 ms, which flatters the medians. In the other rounds, reads miss the limit of 1.2
times for every kind: 1.2 to 1.3, 1.35, and 1.9 to 2.1. So the index build's miss in `ddl-and-unchanged-tables.md` was not noise.

## Peers

| | Peer | Schemalog |
|---|---|---|
| Prepared point select, CPU µs (ShardingSphere-Proxy) | 330, 341, 284 | 33.6, 34.0, 28.9; at 5,000 tables 35.7, 36.2, 35.0 |
| Text point select, CPU µs | 384, 374, 394 | 39.4, 30.9, 35.4; at 5,000 tables 39.1, 30.4, 32.9 |
| Decoding, consumer CPU µs a row (Debezium, 2 million rows) | 33.3, 31.8, 32.5 | 2.69, 2.58, 2.64 |
| First event after a restart, s | 4.73, 5.59, 4.94 | 0.51, 0.58, 0.46 |

The proxy and the routers were warmed for 60 s instead of 90. An earlier measurement of the proxy elsewhere gave 204 and 294 µs;
against those, the ratios would be 6.1 and 8.3 rather than 9.8 and 10.9.

Resuming in a six-hour log took 0.92 to 1.21 s in the first round after the cluster started, and 0.48 to 0.92 s in the next two.

## The highest rate that holds the latency target

No rate holds it between the separate machines, since their bare echo does not. So a quarter of the cluster ran on this one machine:
192 server processes, 10 routers, 5,000 tables, 60 consumers and the generator, with fsync, without TLS, during a rollout.

```sh
export SCHEMALOG=BUILD/bin/schemalog CLUSTER=BUILD/cluster SHARDS=64 ROUTERS=10 CONSUMERS=60
RATES= benchmarks/rollout-load.sh    # loads the tables, once for each build
RATES="20000 10000 15000 20000 25000 30000 40000 50000" FIRST_WARM_UP_SECONDS=50 LATER_WARM_UP_SECONDS=8 \
  SECONDS_PER_RUN=12 benchmarks/rollout-load.sh
```

0.1.0 (dfb1256) and ea686f0 alternated three times, each with its own generator and consumers. Every run restarts the cluster, and its
first rate is the warm-up. **0.1.0's second run and ea686f0's first met host contention**: the virtual CPUs waited 49, 314 and 3 s for
the host in 0.1.0's runs, and 581, 13 and 16 s in ea686f0's. No run had a violation.

| Requests/s | Read p99, 0.1.0 | ea686f0 | Write p99, 0.1.0 | ea686f0 |
|---|---|---|---|---|
| 20,000, warm-up | 13, 69, 8.2 | 4,014, 6.8, 8.5 | 16, 80, 11 | 4,047, 9.7, 11 |
| 10,000 | 3.0, 532, 2.5 | 332, 4.0, 4.0 | 5.7, 537, 5.2 | 334, 6.4, 6.1 |
| 15,000 | 3.2, 19, 3.0 | 14, 3.8, 3.7 | 6.0, 25, 5.6 | 19, 6.4, 6.6 |
| 20,000 | 5.2, 28, 5.02 | 23, 3.3, 8.3 | 7.4, 34, 7.6 | 28, 6.3, 11 |
| 25,000 | 9.8, 43, 13 | 27, 7.1, 9.1 | 12, 44, 15 | 34, 9.9, 12 |
| 30,000 | 15, 24, 15 | 52, 15, 16 | 18, 27, 18 | 61, 19, 20 |
| 40,000 | 938, 1,892, 545 | 2,998, 64, 30 | 963, 1,933, 586 | 3,047, 75, 35 |
| 50,000 | 5,276, 5,014, 3,932 | 8,225, 34, 90 | 5,308, 5,046, 3,981 | 8,290, 40, 99 |

| Requests/s | Read p99.9, 0.1.0 | ea686f0 | Write p99.9, 0.1.0 | ea686f0 |
|---|---|---|---|---|
| 10,000 | 20, 549, 19 | 365, 6.7, 6.6 | 20, 553, 23 | 367, 8.8, 9.3 |
| 15,000 | 20, 32, 23 | 22, 6.9, 6.4 | 21, 39, 25.5 | 26, 10, 9.6 |
| 20,000 | 27, 40, 24 | 44, 6.2, 13 | 29, 46, 28 | 49, 9.3, 15 |

| At 30,000 requests/s | 0.1.0 | ea686f0 |
|---|---|---|
| Read p50 | 2.4, 4.9, 2.6 | 5.0, 1.1, 0.92 |
| The generator's own p99 | 6.6, 13, 7.2 | 25, 6.7, 7.1 |
| Server cores | 14.9, 14.1, 14.7 | 10.4, 10.1, 10.1 |
| Router cores | 4.5, 4.0, 4.3 | 4.8, 5.0, 5.2 |
| Stream lag p99 | 268, 278, 299 | 444, 419, 417 |
| Median server PSS, MB | 74, 75, 77 | 84, 85, 87 |

Without contention, ea686f0 holds the target (p99 5 ms and 10 ms, p99.9 25 ms) at **15,000 requests/s** in both runs and at 20,000 in one.
0.1.0 holds the p99 at 15,000 too, with its p99.9 at the limit. Neither holds it at any rate in its contended run. So this rate did not
clearly rise, and it is a fifth of the 75,000 that a quarter of the full load would be. The p99.9 fell to about a third and server CPU by 30%;
the p99 at low rates, router CPU, stream lag and memory got worse.

Beyond that rate the generator's own delay is about half of the p99, which suggests that threads wait for a core. 0.1.0 saturates
between 30,000 and 40,000 requests/s, and requests then queue for seconds. In one earlier run of its node code, read p99 was 2.8 s at 45,000,
8.5 s at 60,000 and 10 s, the timeout, at 75,000. Uncontended, ea686f0 still keeps up at 50,000, the highest rate tried.

**Requests failed once: 17,178 during the warm-up of ea686f0's contended run.** Its logs were not kept. A likely cause is that 192 restarted
servers compile with C2 at once while the host withholds CPU time. 0.1.0 had no failure, but met less contention.
