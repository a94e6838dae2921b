# 0.2.0 against 0.3.0 on one machine

## Problem

The ratios to 0.2.0 (c602b1f, "old") needed runs away from the shared development machine. These used an otherwise idle 32-core AMD EPYC
virtual machine, on loopback, with fsync and without TLS. Times are in ms, and every run is listed in order. No run had a violation, and
no request failed except those shed in the overload runs. The lost-write audit was off.

An earlier attempt warmed both clusters at once, and 116,927 requests failed on the new build and 58,286 on the old. With one cluster at a
time, starting at 3,000 requests/s, none did.

## One process a server (ff88bd9)

64 shards, 10 routers, 5,000 tables and 60 consumers, with a rollout in every run and the new generator for both builds. Both clusters stay
up, so each is measured beside the other's 202 idle processes. The virtual CPUs waited 18 s for the host in 887 s.

```sh
WARM_UP_STEPS="3000:5 15000:25 30000:12:new 40000:12:new" STEPS="20000:60 10000:10" \
  benchmarks/compare-builds.sh OLD/bin/schemalog
```

| Run | Build | Requests/s | Seconds | Read p50 / p99 / p99.9 | Write p50 / p99 / p99.9 | Generator p99 | Server + router cores | Server PSS, MB | Lag p99 |
|---|---|---|---|---|---|---|---|---|---|
| Warm-up | Old | 3,000 | 5 | 2.0 / 250 / 295 | 4.5 / 241 / 299 | 336 | | 77 | 1,359 |
| | Old | 15,000 | 25 | 0.73 / 11 / 67 | 2.1 / 14 / 76 | 3.7 | 9.0 + 3.1 | 80 | 425 |
| | New | 3,000 | 5 | 1,704 / 2,089 / 2,130 | 1,696 / 2,097 / 2,261 | 2,056 | | 88 | 1,818 |
| | New | 15,000 | 25 | 1.2 / 3,195 / 3,424 | 3.0 / 3,260 / 3,457 | 1,499 | 10.0 + 2.8 | 92 | 1,392 |
| | New | 30,000 | 12 | 2.9 / 98 / 205 | 4.8 / 114 / 211 | 23 | 12.5 + 4.4 | 93 | 1,318 |
| | New | 40,000 | 12 | 4.3 / 68 / 205 | 6.5 / 83 / 237 | 20 | 13.0 + 5.0 | 93 | 2,621 |
| 1 | Old | 20,000 | 60 | 0.59 / 2.9 / 6.2 | 1.8 / 5.7 / 9.0 | 0.49 | 7.5 + 3.5 | 81 | 415 |
| | New | 20,000 | 60 | 0.60 / 2.5 / 36 | 1.7 / 5.3 / 40 | 0.50 | 6.2 + 3.1 | 95 | 417 |
| | Old | 10,000 | 10 | 0.61 / 2.8 / 5.2 | 1.7 / 5.3 / 8.0 | 0.47 | 4.0 + 2.0 | 82 | 425 |
| | New | 10,000 | 10 | 0.68 / 3.0 / 6.0 | 1.8 / 5.5 / 7.7 | 0.51 | 4.2 + 2.0 | 95 | 428 |
| 2 | Old | 20,000 | 60 | 0.57 / 2.5 / 6.1 | 1.8 / 5.3 / 8.5 | 0.50 | 6.8 + 3.8 | 83 | 415 |
| | New | 20,000 | 60 | 0.61 / 2.9 / 7.2 | 1.8 / 5.3 / 9.7 | 0.58 | 6.3 + 3.2 | 97 | 417 |
| | Old | 10,000 | 10 | 0.61 / 2.8 / 5.4 | 1.7 / 5.3 / 7.3 | 0.52 | 3.9 + 2.2 | 85 | 423 |
| | New | 10,000 | 10 | 0.62 / 3.3 / 6.2 | 1.6 / 5.5 / 8.3 | 0.44 | 4.3 + 1.9 | 97 | 428 |

The third round was cut off by a timeout, since setting up and warming took 447 s.

- Both builds hold a p99 of 5 ms for reads and 10 ms for writes at 20,000 requests/s, with no difference in p99. The highest such rate was not
  found: 30,000 and 40,000 ran only briefly on the new build while it was warming, and missed by far.
- Server CPU is 1.05 and 1.09 times the old at 10,000 requests/s, against a goal of 0.65. At 20,000 it is 0.82 and 0.94 times.
- The new build's warm-up was much slower than the old one's. The generator was late too. The cause is not established.

## Three benchmarks side by side (7d303cf)

These ran at once on disjoint cores and shared the disk. **The virtual CPUs waited 168 s for the host in 517 s**, so their latencies decide
nothing, and their CPU times are rough.

### Packed, on 14 cores

As above, with `WARM_UP_STEPS="3000:4 15000:25" STEPS="10000:12 40000:12:new"` and `--servers-per-process 64`. A timeout ended the second round.

| Run | Build | Requests/s | Read p50 / p99 | Write p50 / p99 | Generator p99 | Server + router cores | PSS a server, MB | Lag p99 |
|---|---|---|---|---|---|---|---|---|
| Warm-up | Old | 3,000 | 0.96 / 24 | 2.4 / 45 | 6.5 | 2.1 + 3.1 | 39 | 3,489 |
| | Old | 15,000 | 0.81 / 16 | 2.9 / 37 | 0.50 | 2.7 + 2.9 | 40 | 432 |
| | New | 3,000 | 3.5 / 655 | 7.5 / 664 | 725 | 4.4 + 3.4 | 49 | 241 |
| | New | 15,000 | 1.0 / 10 | 2.4 / 15 | 2.8 | 4.5 + 3.0 | 52 | 189 |
| 1 | Old | 10,000 | 0.51 / 5.1 | 1.5 / 8.6 | 0.32 | 2.0 + 2.0 | 40 | 3,309 |
| | New | 10,000 | 0.78 / 268 | 1.9 / 270 | 261 | 4.1 + 2.3 | 55 | 438 |
| | New | 40,000 | 3,015 / 4,080 | 3,080 / 4,129 | 16 | 4.4 + 3.5 | 56 | 210 |
| 2 | Old | 10,000 | 0.88 / 1,450 | 2.7 / 1,475 | 49 | 2.5 + 2.2 | 34 | 5,472 |
| | New | 10,000 | 0.71 / 41 | 1.8 / 45 | 33 | 3.9 + 2.3 | 57 | 183 |

New packed servers used 2.1 and 1.6 times the old ones' CPU, where the goal was half. Their CPU was 3.9 to 4.5 cores at every rate, which
suggests a cost that does not depend on the requests; it was not profiled. `packed-servers.md` found that more loops cost CPU at low load.

### Overload, on 10 cores

`GENERATOR_CORES=5-9 benchmarks/overload.sh`: 8 shards on one core, and 6,000 connections. The search for the capacity stopped at its first
step, where 30,000 requests/s were offered, 21,509 a second were served and 76,020 were shed. The surges therefore offered 43,000 a second.

| Surge | Thousand answers in each second | Shed | p99 in the second before; in the two seconds after |
|---|---|---|---|
| 1 | 38, 38, 16, 17, 22, 29, 29, 29 | 127,618 | 82; 83, 40 |
| 2 | 39, 39, 22, 32, 33, 34, 35, 43 | 65,379 | 50; 203, 37 |
| 3 | 41, 43, 43, 43, 43, 43, 42, 43 | 0 | 36; 139, 38 |

Clients that retry were then served 42,000 to 43,000 a second, on 768 connections with no refusal and on 6,000 with 5,487.

- The third surge shows a capacity of at least 43,000, so **twice the capacity was again not offered**. The search must not trust a step that
  directly follows pinning the processes.
- In the first two surges, throughput fell by 58 and 44% in the third second, which is when the limiter engages. So the limiter probably
  costs throughput near capacity, perhaps because a shorter queue makes smaller batches. That would also explain the 6,976 in `overload.md`.
  There was no control run without shedding, and the host's contention is not excluded.
- Latency was back at its earlier level in the second second after each surge.

### Router CPU, on 8 cores

`benchmarks/shardingsphere/run.py --subject-cpus 10-13 --other-cpus 14-17 --warmup-seconds 50 --seconds 6`, in µs a point select:

| | ShardingSphere-Proxy | Router, 2 tables | Ratio of medians | Router, 5,000 tables |
|---|---|---|---|---|
| Prepared | 302, 323, 359 | 26.1, 23.6, 25.8 | 12.5 | 24.2, 33.2, 31.2 |
| Text | 373, 399, 382 | 24.7, 24.9, 26.8 | 15.3 | 24.8, 26.2, 25.2 |

About 20 µs of the router's time is in the kernel. 0.2.0 was not run here; its earlier figure was 32 µs, against 323 and 404.
