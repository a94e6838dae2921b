# 0.5.0 on separate machines

## The questions

One machine of 32 cores saturates near 200,000 queries/s, and its packets never leave the kernel (`one-machine-capacity.md`). Only more machines can answer these:

1. Do 30 server machines carry the full load of 300,000 queries/s with 40 routers, 60 consumers and TLS, and how far is the p99 from a bare echo's?
2. Do shared datagrams still combine when 40 routers each talk to 30 machines?
3. What gives way first on the way to 1,000,000 queries/s?
4. Does the shared log keep every acknowledged write when machines lose power at the peak? Signals leave the page cache intact.

## The machines

Virtual machines on shared hosts, joined by a user-space tunnel that uses their own cores: about 55 µs for each packet, at each end. **The hosts were oversubscribed.** The median machine lost 11% of its CPU time, and the
worst 55 to 60%, and those changed from minute to minute. The first cluster had 40 machines of 6 cores for routers, generators and consumers, and 30 of 4 cores for the 768 servers. Times are in ms unless marked.

## Where the time goes

a3b39342, 300,000 queries/s for 60 s in a rollout, with 384 connections a router (`benchmarks/machine-load.sh` and `time_shares.py`). No answer was wrong and no write lost, but **1,179,667 of 18 million requests failed.**

| | Measured | The limit, and how it was counted |
|---|---|---|
| A read, p50 | 18; on the best router 9 | 3.6: a bare TCP echo at the same rate between the same machines |
| A read, p99 | Timeouts; on the median router 457, and the best 258 | 68, and 54 for the median router: the same echo |
| A write, p50; p99 on the median router | 33; 537 | About 8 and 100: two such round trips |
| CPU of routers + servers, µs a query | 123 + 107, and the tunnels 277 | 22: the kernel's cost for one message a packet, encryption, and a lookup |
| Packets a query, without consumers | 2.5 | 2 |

| Phase, seconds | Half done | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Start of 30 server processes | 14 | 18 | 24 | The two machines with the most steal time |
| All routers see every shard, after their own start | 24 | 25 | 25 | They wait for that last machine |
| Loading 1.28 million tables and 25.6 million rows | 173 | 323 | 356 | The eight last loaders wrote to the shards of those same two machines |
| Restart after a power loss, until listening | 15 | 19 | 24 | Steal time |

| Share of the median machine's cores | Computing | Sending: kernel and tunnel | Disk | Taken by the host | Idle: waiting for requests |
|---|---|---|---|---|---|
| Routers, under the load | 14% | 26% | 0 | 11% | 46% |
| Servers, under the load | 18% | 39% | 6% | 11% | 26% |
| Servers, while loading tables | 22% | 23% | 3% | 12% | 41% |

A server's loops ran for 0.85 s of each second, and waited 0.61 s for a core. The tunnel's threads waited 3.4 s a second on the median server machine, and 12 on the worst.

**The tail is the slow machines.** All but 7 of the failures were on nine routers, each of which lost over a fifth of its CPU time. Their mean latency passed 51, at which 384 connections carry less than 7,500 requests a second.
The other routers' p99 is that of the three server machines that lost over a third: each needs 2.6 of its 4 cores, and so saturated. At half the rate nothing saturates, and the median router is at the floor.

## The first cluster's other runs

| Run | Read p50 | p99: merged; median router | The floor's p99, median router | Failed |
|---|---|---|---|---|
| 150,000/s, a rollout; the generators started 30 s late, so without the audit | 9.5 | 223; 59 | 49 | 0 |
| 300,000/s, 1,500 connections in pools of 10, no consumers; twice the steal time on servers | 40 | 1,548; 492 | | 0 |
| The same with consumers | 446 | Timeouts; 4,129 | 71 | 89,831 |
| 300,000/s for 180 s, 3,000 connections, routers 40 s old | 22 | Timeouts; 631 on the best router | 127 | 1,737,615 |

With 12 of the 30 as its targets, as the floor of 0.4.0 was taken, the echo saturated them, and had 170.

**Three findings led to changes.**

- In the last run, 1,718,017 requests got error 1461. Since 0.4.1, connections no longer shared equal prepared statements, so each handle counted 2 to 4 KB instead of 110 bytes. No test had more than a few connections.
- Hedges do not hide three slow machines of 30 (`stalled-processes.md`).
- Datagrams hardly combine. A router's 7,500 requests a second spread over about 120 pairs of loops. Only relays and replication share packets, so no change of ours can save more than a fifth of them.

## A power loss at the peak

All 30 server machines lost power at once under 300,000 queries/s, and their unsynced writes with it. They were started again at once. **The audit of all 5,000 tables found no lost or repeated write,** within the 75,191
writes of unknown outcome, and 150 million events were checked.

The servers listened after 15 s and had elected leaders after 20. Restoring checkpoints and replaying logs on cold JVMs took until 39 s. The cluster then served only 90,000 to 145,000 queries/s for another 40 s: the generators
had timed out, and opened 574,000 new TLS connections, while 60 consumers caught up. Ten million requests failed. It had reached 240,000 when the run ended.

## The second cluster

40 and 30 machines of 8 cores, after those changes and the removal of the optimizer's gate (`one-machine-capacity.md`). Steal time was no lower. The last row below is the manual's figure.

| Run at 300,000/s, in order | Read p50 | p99: merged; median router | The floor's: merged; median router | Failed |
|---|---|---|---|---|
| 096ff900, 384 connections a router; the rollout paused itself at shard 214 (`automatic-pause.md`) | 10 | Timeouts; 733 | 64; 53 | 428,160 |
| 1,500 connections; no rollout, since it queued behind the paused one | 9.7 | 1,401; 46 | 90; 85 | 0 |
| About 59048896; 70 ms added to two machines of one triple, no audit or rollout, 120 s | 11 | 221; 137 | | 0 |
| **The same build, 1,500 connections, a rollout and the audit** | 9.0 | 186; 99 | 66; 60 | 0 |

The first run's audit reported 570 tables with lost writes, by a mistake in its schedule: three generators had started 10 s after the others, and still wrote during their audits. The 375 tables that those three audited, after every write, were exact.
The other two audits found nothing.

| The last run | Measured | The limit |
|---|---|---|
| A read: p50; p99 merged; on the median router | 9.0; 186; 99 | 3.6; 66; 60 |
| A write, likewise | 15; 301; 266 | About twice that |
| CPU of routers + servers, µs a query | 126 + 107 | 22 |

| Phase, seconds | Half done | 90% | Last |
|---|---|---|---|
| Start of the servers | 7 | 10 | 12 |
| Loading the tables | 93 | 126 | 138 |

| Share of the median machine's cores | Computing | Sending | Disk | Taken by the host | Idle |
|---|---|---|---|---|---|
| Routers | 10% | 22% | 0 | 16% | 49% |
| Servers | 7% | 24% | 5% | 12% | 51% |

A router's p99 follows its own machine: 84 to 103 for the 19 that lost up to 15% of their CPU time, and 163 to 338 for the seven that lost over a third. Reads on shards under DDL were no slower than the others, 176 against 185.

## The limit of these 70 machines

30 s each, with 3,000 connections a router and 60 consumers, and without a rollout or the audit. No answer was wrong.

| Offered | Served, after the first 8 s | Failed | Routers + servers, µs | Packets a query | The floor's p99, median router |
|---|---|---|---|---|---|
| 600,000/s | 500,000 to 640,000 | 1.9% | 86 + 67 | 2.1 | 133 |
| 1,000,000/s | 780,000 to 1,090,000 | 8.2% | 68 + 48 | 1.4 | 172 |

Both built a backlog of seconds in their warm-up, which never drained, so their p99 is the timeout. In the first measured seconds they served under 250,000 a second. That onset was not traced; each run opens 120,000 TLS connections from cold generators.
The median machines were still 28 to 49% idle. 125 machines were not tried.

## What stands in the way

- **Two slow machines in one triple.** A read avoids one (`stalled-processes.md`), and that machine's packets fall by a third. With two, no majority is prompt. Messages then pass the timeout of 40 to 60 ms and move to TCP, where nothing combines,
  so the slowest machines get the most packets: 25,000 to 33,000 a second against 17,500. Such a triple probably decided the p99 of the first and last runs.
- **Four times that timeout** was switched every 10 s in the third run. It saved the two delayed machines 22% of their packets and the cluster 5%, and a router's read p99 was 85 to 115 against 88 to 125. It was not kept: a lost datagram would then
  delay a heartbeat for about as long as replicas wait before an election. A timeout that follows each path's latency is the next step.
- **Routers on slow machines.** Clients must balance over routers; the benchmark ties each generator to one.
- **Sending costs more than computing,** two to three times. Only fewer, larger machines or longer waits would fill the packets.
