# Growth: 512 shards, 80 routers, a million queries a second

## Problem

In the first run (`separate-machines-0.4.0.md`), 311,000 of 40 million requests failed on 4 of 80 routers. Each router's machine also runs its generator, the
network's tunnel and, on 60 machines, a consumer of all 100,000 events a second. By machine:

| | Read p50, ms | Generator's send delay p99, ms | Router, cores | Machines with failures |
|---|---|---|---|---|
| 20 without a consumer | 10 to 36 | 1 to 15 | 1.1 to 1.6 | 0 |
| 60 with one | 10 to timeouts | 2 to 434 | 1.0 to 1.6 | 4 |

Latency follows the send delay, so the routers' own machines are the limit. Once the latency passes 120 ms, 1,500 connections carry less than 12,500 queries/s, and a backlog grows.
Three such machines with 64 shards, and so almost no events, were 61% busy at that rate: router 1.3 cores, generator 0.9, tunnel 1.1. At the full size the consumer adds 0.65, and the
tunnel can no longer put two packets for one of 12 machines into one of its own. The guess was that a machine a quarter slower than the median then has nothing left.

## Roofline

Packets a second through one router's machine, from the run's counters and the timers. TCP's acknowledgements are calculated.

| | Each costs | Before | Grows with | Now |
|---|---|---|---|---|
| 11,400 reads by key | 2 | 22,900 | Queries | The same |
| 1,250 writes | 3 | 3,750 | Queries | The same |
| Hedges, 4.9% of those reads | Up to 5 | 2,600 | Queries | About 2,300 |
| Heartbeats of 1,536 servers | 2 | 1,540 | Shards x routers | 510 |
| Confirmations of 512 views | 3 | 380 | Shards x routers | The same |
| Keep-alive probes of 2,048 connections that carry only datagrams | 2 | 140 to 270 | Shards x routers | The same |
| A consumer's 1,460 batches | 2 | 2,900 | Shards x consumers | The same |
| Its credits | 2 | 730 | Events | The same |
| Pings | 2 | 80 | Delays | The same |

That is 35,000, and the queries alone need 25,300. So no change of the protocol can remove over 28%, and **everything that grows with the shards is 15%**. A router sends each of 170
machines 67 reads a second, so coalescing by server or by machine would need delays of 15 ms and more.

## Method

Unless stated: 256 packed shards of 1,000 tables with TLS, and variants side by side on one machine whose load was 25 to 70 on 32 cores. Compare within a row; 2% is noise.

## First attempt: fewer packets

| Change | By itself |
|---|---|
| From 256 shards a server omits one heartbeat that reports no change, and from 384 two in a row | An idle router of 256 shards: 585 TCP segments a second against 968. At 512, by calculation, 900 against 1,920. |
| No hedge while the later lookups to other shards are unanswered too | Between machines, on the two that were not saturated: 7.1 and 6.2% of reads hedged against 7.4 and 7.3, and 3.7 and 4.4 against 4.5 and 5.3. No change on one machine, where the servers caused the delays. |

A role, a term, a schema change and a lag over 100 ms are still reported as before, and promise 4 rests on confirmations. The price is that the status page shows a silent server after 6 or 8 s instead
of 4. Queries detect one by their own pings. Heartbeats as datagrams would have saved less, and could overtake the update that they announce.

## Second attempt: fewer wake-ups

A query costs a router's loops 45 µs in batches of a thousand, and over 100 µs in small ones. The profile is flat: kernel 41%, compiled Java 43% with no method over 2%, BoringSSL 7%.
With a forced poll interval at 6,000 queries/s:

| Interval | None | 1 ms | 2.5 ms | 5 ms |
|---|---|---|---|---|
| Loops' CPU a query, µs, on two routers | 168, 168 | 145 to 154 | 120, 126 | 104, 111 |
| Wake-ups a query | 0.61 | 0.28 | 0.13 | 0.07 |

| Change | By itself |
|---|---|
| The interval, a tenth of the latency, may reach 5 ms instead of 1 | Meant to give a machine with a median of 50 ms the last column instead of the second. Locally, at a median of 12 ms and a p99 of 300: 111 and 116 µs against 124 and 128. |
| It follows the median lookup, and no longer the mean call | Needed for the above: the old estimate could not exceed 25 ms, and scans or a slow shard raised it for everyone. |
| A reader of many live shards polls every 10 ms, all its loops together | 94 ms of CPU a second against 121, and 614 wake-ups against 1,121, with 732 small batches a second. Lag p99 545 ms against 541. |
| The same at 20 ms | 74 ms a second, for 557 ms. Not kept, since lag is at its limit. |

Both attempts together (6068204) against 5a9f9ac, alternating twice: 64 shards, so no heartbeat is omitted, and three routers at 15,000 queries/s.

| Machine | Build | Cores lost to the host | Read p99, ms | Router, cores | Consumer, µs an event |
|---|---|---|---|---|---|
| 0 | Before | 0.01, 0.02 | 20, 18 | 1.10, 1.11 | 30, 31 |
| 0 | After | 0, 0.02 | 17, 19 | 1.08, 1.15 | 24, 28 |
| 1 | Before | 0.45, 1.11 | 54, 1,942 | 1.41, 1.52 | 40, 54 |
| 1 | After | 0.60, 0.61 | 174, 99 | 1.66, 1.50 | 51, 49 |
| 2 | Before | 0.75, 0.23 | 77, 66 | 1.43, 1.40 | 68, 64 |
| 2 | After | 0.45, 0.12 | 46, 34 | 1.37, 1.33 | 68, 62 |

**Only machine 2 gained, and it also lost less time to its host in those runs**, so no gain is claimed; the expected saving of router CPU did not appear.

## Third attempt: more query loops

That run corrected the guess that a slow machine has no CPU time left. With a p99 of 1.9 s, machine 1 still had an idle core, yet its two loops hardly slept: of every 2 s they ran for 1.36 and were
runnable for 0.48. That is also why a longer poll interval saved nothing there. So `router_threads` was rotated over the three machines at 15,000 queries/s (fa39f1d), twice each:

| Loops | Slow machine: read p99, ms | Its router's cores | Its loops' wait for a core, s/s | The other two: read p99, ms |
|---|---|---|---|---|
| **2** | 106, 84 | 1.66, 1.55 | 0.5, 0.5 | 34, 34, 26, 54 |
| 3 | 151, 112 | 1.82, 1.68 | 1.1, 1.2 | 19, 25, 44, 80 |
| 4 | 112, 100 | 1.75, 1.83 | 2.0, 1.9 | 55, 25, 45, 57 |

No request failed. More loops cost a tenth more CPU and a fifth more packets on the slow machine, and only wait for each other, so the default stays.
They wait even on a machine with two idle cores and no time lost to its host. The kernel seems to run a woken thread beside its waker rather than on a halted virtual CPU. That was not
traced, and pinning each loop to a core was not tried.

**The measured limit** is a router's slowest machine: 15,000 queries/s with a p99 of 17 to 34 ms where the host takes nothing, 100 to 170 ms on the slow machine while it loses 0.3 to 0.6 of its 6 cores, and a backlog once it
loses 1.1. A consumer of the whole cluster on the same machine lowers that to under 12,500 on one machine in 15.

## The second run at 512 shards

bc26861, with the first two attempts, on 250 other machines; 40 s after 60 s of warm-up. No answer was wrong, all 5,000 tables were audited, and the rollout reached every shard. **It was worse than the first run.**

| | Failed; routers with failures | Routers over 1 s | Read p99: best; median router | Read p50 | Router cores | Hedged reads | Retries at a former primary |
|---|---|---|---|---|---|---|---|
| First run | 311,244; 4 | 5 | 77; 110 | 23 | 103 | 1.5 million | 43 |
| Second | 433,658; 9 | 12 | 200; 313 | 37 | 113 | 1.2 million | 30,605 |

The floor for the median router was 121 with 12 target machines, as before, and 35 with 48. The routers that fell behind again had the largest send delays, and all routers' code was optimized by then.
What is new is that even the best router had 200, so servers contributed. The logs of 96 of the 170 server machines show nine changes of primary in those 100 s, with no fault injected; eight of the machines had 11 to 17% steal time.
The other logs were not kept. Candidates are the shorter failure detection of fc3fb7f, which was therefore reverted, servers that now optimize later and without traps (`cold-start.md`, `failover-stalls.md`), and the machines. None was isolated.

## No gain, or not built

| Idea | Result |
|---|---|
| One datagram key for each loop, so that its cipher stays in the cache | 154, 166 and 135 µs against 152, 166 and 134. The JDK's GCM makes 43% of a loop's garbage either way. |
| Compact headers and huge pages with ZGC | 151, 165 and 134 µs in that run |
| Also Netty without its checks, `TrustFinalNonStaticFields` and IPv4 sockets | 2 to 6%, for three ways to fail |
| Generational Shenandoah; the serial collector | Loops 3% less, but 14 µs in its own threads; 11% less, with the pauses of `saturated-router.md` |
| A wrong guess: 512 shards fill the router's soft heap limit | With 256 shards and no clients, 35 MB are live. |
| `stream_batch_delay: 700ms` at 512 shards | By calculation 4% of a machine's packets and 0.1 cores, for twice the lag. It stays the operator's choice. |
| A cheaper checker in `bench consume` | About a third of a consumer's CPU, but it is the measuring instrument, and was left as it is. |

Target 3's 28 cores are 93 µs a query at the full load. Only an interval of about 2.5 ms would give that, and it would add as much to every query, which target 1 forbids.

## Operating 512 shards

One machine, 1,536 packed servers with 151 tables, and 2 of 80 routers running:

| | |
|---|---|
| From no server to every shard serving | 21 s |
| A router while all servers are down | Its control loop used 0.31 cores on refused connections. A refused attempt now keeps its slot for 250 ms: 0.08 cores. `cluster wait` also polls less often. |
| `status`, `schema diff` | 4 s. One server that was down was one of 1,619 lines, so `status` now ends its table with their names. |
| `/metrics` of a router | 45 KB in 48 ms |
| The status page during a rollout, with 3 readers | 7 KB in 30 to 40 ms, and 0.7 s at first. Nothing needed a change. |
