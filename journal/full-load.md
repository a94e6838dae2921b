# The full load on separate machines

## Problem

Target 1 asks for a read p99 of 5 ms at 300,000 queries/s. The first run, a quarter of that on ten 8-core
virtual machines, had a p50 of 7 s. Part of that was the JVMs (`jvm-options.md`). This entry is about the rest.

## The roofline is the network

These machines reach each other through a user-space tunnel, one thread on each. The expected round trip was
1.4 ms with a p99 of 2.4 ms. `benchmarks/round-trip`, a C echo with nothing else running, gave this on four of ten machines:

| Requests/s a machine | Connections | Packets sent/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 500 | 192 | 2,000 | 1.8 to 2.8 | 4.6 to 7.0 |
| 7,500 | 192 | 18,500 | 2.7 to 6.5 | 13 to 19 |
| 14,000 | 192 | 32,000 | 4.4 to 10.5 | 19 to 32 |
| 14,000 | 768 | 38,000 | 5.1 to 12.1 | 41 to 88 |
| 14,000 | 9 | 27,000 | 3.3 to 7.0 | 13 to 21 |

At the full load, one router sends 7,500 requests/s over 768 connections or more, and about 13,000 with term witnesses. So no program
meets target 1 here, at any rate. From then on the echo ran at 100 to 200 requests/s beside every load, as its reference.

Packets set the latency. A connection that carries a request every 100 ms pays for a separate acknowledgement, so a round
trip is nearly three packets. The figures above came from an earlier, less tidy copy of the echo with the same loop.

| Per operation | Round trips in sequence | Floor here |
|---|---|---|
| Replica read, or primary read with a witness | 1 (the slower of 2 in parallel with a witness) | 1 echo |
| Primary read with a read index | 2, and the wait for the previous round | 2 to 2.5 echoes |
| Write | 2, and one sync | 2 echoes |
| Notification | The commit, half of one, and 1 for a new definition | 81 bytes a router |
| Stream event | The batch delay, 200 ms | 240 bytes a consumer |

## CPU is wake-ups

Work for a point select takes 0.5 µs in the router and 0.4 µs in the server. Here a query cost the routers 140 to 160 µs
and the servers 450 to 500 µs. Of a server's event loop, a system-wide profile put 58% in the kernel; the rest was flat, as
code is when every message finds the caches cold. Doubling the rate from 75,000 to 150,000 queries/s raised the servers from 37 to
46 cores, so the marginal query costs 115 µs, and the rest is the cost of being awake.

## Layouts

| Layout | Rate | Result |
|---|---|---|
| A quarter on 10 machines of 8 cores, everything together | 75,000 | Never caught up. The tunnel took 1.3 cores of each machine, and the slowest machine held all connections. |
| The same | 45,000 | p50 12 ms, p99 9.6 s. |
| A quarter, routers on 10 machines and servers on 12, 8 cores each | 75,000 | p99 28 to 36 ms. |
| All, routers on 40 machines of 6 cores and servers on 96 of 4 | 300,000 | p99 77 to 128 ms. |

Smaller server machines were meant to halve each tunnel's packets. Latency was worse at full size all the same, because each
router has four times the connections, each with a quarter of the traffic.

## The 20-minute run and its repeat

Read p99 was 98 ms, 2.3 times the echo's, with no failed request and no violation. The repeat's was 1,614 ms, so the two do
not agree as they stand. The first guess was a leak in one router, since the plot turns up only in the last 80 s. Its
collector showed no such thing; its machine showed 29 to 38% stolen CPU time, and six times another machine's retransmissions.
One router is 2.5% of the traffic, so it alone decides a p99. Without it the two runs give 91 and 98 ms.

## What would move each target that 0.1.0 missed

| Target | Measured limit | What would move it |
|---|---|---|
| 1, 5 and 6 on separate machines | The echo's p99: 5 to 7 ms idle, 40 ms loaded | A real network. Then the servers' pauses: 6 ms every 3 s and, before the checkpoint fix of `server-allocation.md`, 170 ms every 8 minutes. |
| 2 | An index build doubles a 2 ms p99 | It shares the event loop and the young generation with queries; a thread and storage of its own. |
| 3 | 174 cores; wake-ups | Fewer, busier processes, or C2 on servers (−10 to −28%, at 20 MB or more each; `jvm-options.md`). |
| 12, catch-up | A replica allocates 80 to 120 MB/s for readers that catch up | Forwarding log bytes without decoding entries. |
| 14 | 129 MB on the worst server | Collecting the old generation more often, which costs pauses. |
| 15, cold start | 3,072 TLS handshakes a router, in a cold JVM | Connecting to primaries first. |

Routers ping a server after 25 to 50 ms of silence. On this network that was 16,000 extra round trips a second; it was left alone.

## Faults on separate machines

`bench faults` ran for 9 minutes against 4 shards and 3 routers on three machines (commit 3649a41), with 12 partitions, a
one-way partition, 8 pauses, 4 power losses (2 of all three machines at once), and one machine destroyed and replaced by
`cluster replace`. It checked 477,110 operations for linearizability, 2,626 saved changes and 1.3 million events, and found no violation.

## Considered and not built

| Idea | Why not |
|---|---|
| One connection between each pair of machines | The last row of the first table shows what it could gain: two thirds of the p99. But it needs a relay process on each machine, which adds two wake-ups to every query and a shared point of failure. It is the next thing to try on such a network. |
| A leader lease | It would remove 180,000 confirmations a second, but makes safety depend on a clock. |
| Sleeping 1 ms between polls, to batch wake-ups | It would trade latency for CPU on a good network too. |

## A launch that failed

One of 136 machines never started its servers. Its ephemeral port range began at 16384, and an outgoing connection took a
port that the launcher had just chosen for the ahead-of-time training cluster. Temporary clusters now use ports below 13300.

## After 0.1.0

A quarter of the load on the same 34 machines, one run each. Each change's own gain is in the entry named.

| Build | Read p50, ms | Read p99 of a typical second | Server cores |
|---|---|---|---|
| 0.1.0, four runs | 8.3 to 10 | 33 to 46 | 31 to 34 |
| C2 (`jvm-options.md`), hedging (`hedged-reads.md`), one stream replica (`stream-fan-out.md`) | 7.2 | 29 | 24 |
| Compressed streams, fewer heartbeats (`notification-under-load.md`) | 5.7 | 24 | 22 |

| Tried | Result |
|---|---|
| Pinning the nodes to half the cores, away from the tunnel | Worse: p50 12.7, p99 214 ms. |
| One router thread, to halve the connections | 9% fewer packets, but p50 9.6 and p99 51 ms. |
| 12 server machines of 8 cores, for fewer tunnel peers | No better: p99 41 ms, with 30% steal time on one. |
| Everything on 10 machines of 8 cores | Now keeps up once warm, at p99 483 ms; 44,498 requests failed while cold. |
| Choosing the machines with the least steal time | It moves between machines within minutes: nine had over 10% in the long run. |

At full size, read p99 fell from 98 to 61 ms, and two shorter runs gave 65 and 64. The echo fell too, from 42 to 27 ms, so the ratio
stayed near 2.2. How much of the gain is our fewer packets, and how much the machines of the day, is not known.

In the plot, p99 steps from 40 ms to about 60 at 440 s. One server machine had 36% steal time over the run and 56% in the repeat, which
fits a start at that moment; this is inferred, not traced. The peak after 1,120 s is probably the one router whose p99 was 569 ms.

Four machines were lost without warning. One, with eight servers and probably shard 61's primary, went during the long run. That run
has two stalls over 2 s outside the planned kills, of 3.4 and 2.4 s, and one unplanned election; the machine's logs went with it, so they are not attributed.
A mistake: the long run's files were left on the machines during the repeat, and one router's were lost. That cost both runs their
lost-write audit, which is why there is a third. `bench notification` printed nothing with two hosts missing, and was repeated.

| Missed target | Measured limit | What would move it |
|---|---|---|
| 1, 5, 6 | The echo's p99 beside the load, 20 to 39 ms; a primary read or a write is two round trips | A network without a user-space tunnel, and hosts without steal time. |
| 2 | A migration pauses a server for 30 to 45 ms in every 10 s (`ddl-and-unchanged-tables.md`) | A concurrent collector: Shenandoah took 122 MB and 18% more CPU. |
| 8, 11, 15 | 10 to 17 s of CPU in a new JVM that opens hundreds of TLS connections | More cores, fewer connections, or compiled code in the ahead-of-time cache. |
| 12, catch-up | It competes for cores (`stream-catch-up.md`) | A rate limit, or spare cores. |
| 14 | 126 MB; a compilation briefly adds 12 MB | A 4 MB young generation and the pooled allocator save about 3 MB each, for more CPU. |
