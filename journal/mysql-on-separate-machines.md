# MySQL on separate machines

## The question

One machine of 32 cores runs 16 shards of MySQL at about 12,000 requests a second, with [mysqld taking most of it](steady-load-on-mysql.md).
The main job has 64 to 256 shards, 14 to 40 routers and 100,000 to 300,000 requests a second. Only more machines can answer:

1. Do routers sustain that rate in a rollout without a failed or wrong answer, and how far is their p99 from that of direct connections over the same network?
2. Does a mysqld stay under 500 connections, with 20,000 at the routers?
3. Should executors run in the routers or in the servers at that size? [The default's threshold](executor-placement.md#the-default) is calculated, not measured.
4. How long do 64 and 256 shards of 5,000 tables take to attach, and what grows with their number?

## The answers

1. No. No answer was wrong in any run, but 64 shards served only 50,000 requests a second without a failure, with 3.2 times the direct p99. 256 shards failed requests at every rate, and at 300,000 direct connections did too.
2. Yes: at most 316, with executors in servers. Direct runs had up to 515, which includes the executors' idle pools.
3. In the servers, and in the one beside the mysqld. In the routers, one mysqld reached 1,235 connections.
4. 17 s and 63 s. The slowest machine decides that. The only time that grew with the shards themselves is that of a paced rollout, which takes one shard at a time.

## The machines

| | Routers, each with a generator and consumers | Machines of MySQL and servers | Client connections; consumers |
|---|---|---|---|
| 64 shards | 14 of 8 cores | 64 of 6 cores, each with 3 mysqld and 3 servers | 20,160; 20 |
| 256 shards | 40 of 6 cores | 128 of 8 cores, each with 6 and 6 | 61,440; 60 |

They were virtual machines on oversubscribed hosts. The median one lost 7 to 17% of its CPU time to its host, the worst of a run 45 to 68%, and the worst changed between runs.
Packets passed through tunnels that use the machine's own cores, with a round trip of at least 2 to 3 ms.
MySQL 8.4 had 5,000 tables and 20,000 rows a shard, TLS, semi-synchronous replication and an `fsync` for each commit, but no doublewrite buffer. [The commands](../docs/benchmarking.md#mysql-on-several-machines) are in the manual.
The workload was `steady`. Rollouts of ten `ADD COLUMN`s followed one another, after the first pause with `--no-auto-pause`.

## Where the time goes

Each routed column is one run of 60 s. The limit of a request is its direct time on the same machines, doubled for a read on a primary, whose confirmation is a second round trip.

| | 64 shards, 50,000/s | Limit, or direct | 256 shards, 120,000/s | Limit, or direct |
|---|---|---|---|---|
| Read p50, ms; on replicas | 5.0; 3.4 | 5.4; 2.8 | 11.2; 7.7 | 13.5; 6.9 |
| Read p99 of the median router, ms | 89 | 28 | 1,450 | 171 |
| Write p50; p99, ms | 12; 256 | 6.9; 86 | 25; 4,227 | 15; 459 |
| Failed requests | 0 | 0 | 3,940 of 8.6 million | 0 |
| **Share of the MySQL machines' cores** | | | | |
| Computing | 20% | 14% | 25% | 17% |
| Sending (the tunnels) | 13% | 11% | 14% | 13% |
| Waiting for the disk | 2% | 2% | 2% | 2% |
| Waiting for the host (steal) | 12% | 12% | 18% | 21% |
| Idle | 53% | 61% | 41% | 47% |
| Runnable mysqld threads without a core: median machine; 90%; worst | 0.4; 2.3; 9.6 | 0.2; 1.3; 4.1 | 0.9; 9.0; 87 | 0.6; 5.2; 45 |
| CPU for a request, µs: mysqld; servers; routers | 1,110; 430; 160 | 690; 120 | 1,600; 720; 240 | 1,180; 340 |

The routers' machines were 68% and 49% idle. The shares come from `time_shares.py`; "sending" is the time of all processes that are not part of the test.

| Phase, seconds until it ended on | 64 shards: 50% | 90% | All | 256 shards: 50% | 90% | All | Limit |
|---|---|---|---|---|---|---|---|
| Unpack and start MySQL, until it replicates | 7 | 11 | 12 | 7 | 13 | 18 | Not counted |
| Start the servers | 5 | 6 | 11 | 8 | 15 | 31 | Not counted |
| Start and attach, until each server has 5,000 tables | 10 | 16 | 17 | 24 | 39 | 63 | 7: [one mysqld thread](attach-time.md) shows the tables |
| Load the rows directly, by generator | 28 | 51 | 58 | 30 | 57 | 71 | 9 and 6: 5,000 commits at the direct median, on 4 and 12 sessions |
| A rollout, by shard | 47 | 71 | 79 | 257 | | | 60, its `--duration` |

The rollout on 256 shards had reached 168 when the machines were given back, after 380 s. A step took 1.2 and 2.3 s, within the default pace of 4.7 s.
The load is open loop, so it ends everywhere at once.

**Why the last were last.** They were slower machines, not busier ones. The worst machines of each run at 100,000 had 2 to 3.5 of their 6 cores stolen, and 0.3 to 1 idle. Two had only 0.4 idle under direct connections.
Routing adds 30 to 40% to a machine's CPU time, so those saturate. A commit's acknowledgement then takes 10 to 20 ms instead of 2, and the pool grows to 128 connections.
A primary then makes 250 to 500 pins a second, against 100 to 160 on the median machine. Tables take turns at the connections, so the busiest ones wait longest and get error 9004.
At 256 shards, two machines were slow without much steal: they took twice the median's CPU time for the same work.

## Every run

In order. "Near" and "far" are explained below. Failures include the warm-up. Most are requests that the generator gave up after 10 to 12 s; a write among those has an unknown outcome.

| 64 shards | Requests/s; seconds | Read p50; median router's p99, ms | Failed | Most connections of a mysqld |
|---|---|---|---|---|
| Near, right after the start, pools of 10; no rollout or audit | 50,000; 20 | 28; 9,306 | 12,864 | 169 |
| Near, pools of 10 | 100,000; 60 | 8,585; timeouts | 500,804 | 307 |
| Direct | 100,000; 60 | 3.2; 50 | 0 | 434 |
| Near; from here with a cap for each shard in the generator | 60,000; 40 | 5.3; 1,114 | 6,805 | 182 |
| Far; the rollout had paused itself | 60,000; 40 | 6.5; 285 | 167 | 282 |
| Near; likewise, and some generators began late | 93,000; 40 | 7.8; 7,832 | 18,773 | 285 |
| Restarted with three loops a process, and the limit on pins; no audit | 25,000; 22 | 5.6; 73 | 0 | 111 |
| The same | 100,000; 60 | 9.0; 9,306 | 42,487 | 241 |
| Without that limit, as are the rest | 100,000; 40 | 8.0; 6,226 | 19,391 | 244 |
| **Near** | **50,000; 60** | **5.0; 89** | **0** | **175** |
| Direct; no audit | 50,000; 30 | 2.7; 28 | 0 | 369 |
| Far | 50,000; 30 | 7.8; 750 | 1,055 | 180 |
| Executors in routers, just restarted; no audit | 15,000; 20 | 4.7; 77 | 0 | |
| The same | 50,000; 30 | 10.4; 3,424 | 6,154 | 1,235 |

| 256 shards, near, default settings | Requests/s; seconds | Read p50; median router's p99, ms | Failed | Most connections of a mysqld |
|---|---|---|---|---|
| Right after the start; no audit | 58,000; 25 | 11.5; 1,180 | 301 | 204 |
| With the audit of 4,875 tables | 120,000; 60 | 11.2; 1,450 | 3,940 | 316 |
| Direct; no audit from here on | 120,000; 25 | 6.8; 171 | 0 | 515 |
| Routers | 300,000; 30 | 9,961; timeouts | 1,638,123 | 228 |
| Direct | 300,000; 25 | 9.3; 2,523 | 736 | 461 |

No configuration ran three times, so only large differences mean anything. The processes of 256 shards were two to nine minutes old, and their pins incomplete.

With pools of 10 that all shards share, as applications have, a few saturated shards took every client connection: the median read waited 8.6 s, although most machines were half idle.
Direct connections have a pool for each shard, so the later runs cap a shard at a quarter of a generator's connections. Most of the 20,160 are then idle.

## Decisions

**The executor is the server on the mysqld's machine ("near").** It was member `shard % 3` ("far"), so two thirds of the statements crossed the network twice, and some machines had two shards' executors.
An executor now tells the router which members have the host names of the primary and the replicas. A replica read goes to the one of two that owes fewer responses; that last rule was not timed apart.

| At 50,000/s; at 60,000/s | Near | Far |
|---|---|---|
| Read p50, ms | 5.0; 5.3 | 7.8; 6.5 |
| On replicas | 3.4; 3.5 | 6.9; 5.9 |
| Write p50 | 12; 13 | 21; 17 |
| Failed | 0; 6,805 | 1,055; 167 |

Near has the better medians in both pairs. The failures follow the slowest machine, and decide nothing. The far runs had colder pools in the pair at 50,000, and about equally cold ones at 60,000.
The price is that a slow machine has both the primary and its executor. With zones, a router still prefers its own zone. On one machine, a kill of a primary together with its executor's process, at 200 requests a second,
failed no request and lost no write; the slowest took 557 ms. No primary was killed on the separate machines.

**Executors stay in the servers at this size.** In 28 router loops, half of a primary's statements made a pin (327 a second against 30), and the primary took 0.66 cores against 0.38. A router's machine received 36,000 packets a second.
Those routers were only two minutes old, but each loop may keep only about 5,000 prepared statements on a mysqld, for 10,000 pins.

**Two primaries' executors get different loops.** Six servers on three loops put every third on the same one. This was found by reading, and not timed.

**A load sets itself up on 16 shards at once.** It made four logins and listed all tables for each shard in turn.

## What failed

- **At most eight rare tables make a pin at once** (306f8851), and the others wait for a connection that has theirs. The guess was that cold pins sustain a backlog by themselves.
  With it, saturated primaries made 180 to 510 pins a second, and without it 160 to 380; more requests failed with it, on younger processes. Those machines lack the CPU for warm statements too.
- **Three loops instead of one** for three servers took a fifth more CPU, and failed as many requests at 100,000. The loop was waiting for a core, not short of one.
- **Taking the pinned connection with the fewest pins,** instead of the most recently used, would keep busy tables off the connections that hold the rare tables' pins. In a simulation it cut the pins from 4.2% of the statements to 1.9%,
  or from 6.2 to 4.5 on a slow machine. The build for 256 shards had it, without a comparison, and a comparison on one machine was overloaded on both sides. It was not kept.
- **A rollout paused itself** because one changed shard's machine saturated: a median of 820 ms against 6 on unchanged shards. It cannot tell a slow machine from a harmful change.

## What stands in the way

- **The slowest machine.** The median machine had 2.3 to 2.6 of 6 cores idle at 100,000 requests a second. A primary cannot move, so one machine that loses half its CPU decides the p99 and the failures.
- **The work that routing adds there:** 420 µs of mysqld and 310 µs of the server for a request, on 690 direct. A primary runs 2.3 statements for each that it runs directly, and a replica 3.3. The server's profile is flat, with sends at 15%.
- **Pins.** A warm primary made them for 5% of its statements, and for 13 to 20% in the minutes after a start or a backlog.
- **The confirmation's round trip** after the router's own, which alone puts a primary read at twice the direct time when the network dominates. A ratio of 1.3 needs it in parallel, from the router.
- **A saturated shard holds its clients for `query_timeout`.** Nothing sheds its statements sooner, so pools that all shards share spread its backlog to every shard.
