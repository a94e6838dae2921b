# A cold cluster on few cores

## Problem

Eight shards and two routers, 26 JVMs, share 4 cores with a generator that sends 3,000 queries/s at once. With 0.3.0, read p99 was 4 to 10 s.
Thread CPU times showed why: the servers' optimizing compilers (C2) took 100 s during the start and 75 s more in the 50 s of load, of the 200 s that the cores have.

0.3.0 ran the compilers at nice 10, which did nothing. Each node has its own session, so the kernel's automatic grouping gives every process the same
weight, and a nice value only ranks a process's own threads. It also slowed C1: the event loops spent twice as long interpreting during the start.

## Options

Each ran on its own 4-core virtual machine, after a restart with 5,000 tables. The machines differ by up to a factor of two, so only large differences count.

| Option, by itself | `cluster up`, s | Read p99, s |
|---|---|---|
| 0.3.0 | 54 | 10.1 |
| Automatic grouping off, so that nice works | 38 | 4.8 |
| The same, and C2 in the idle scheduling class | 35 | 2.9 |
| All C2 threads pinned to one core | 51 | 7.3 |
| C1 only, for good | 19 | 1.7 |
| Servers on C1 with counters (tier 2), routers unchanged | 20 to 28 | 2.1 to 3.1 |
| The same, with the ahead-of-time cache | 45, with its recording | 1.9, 2.3 |
| The same, after 1,500 queries | 19, 24 | 0.7, 1.0 |
| The same, and the routers restarted after those queries | 22, 23 | 2.0, 2.2 |

Scheduling classes need one session for all nodes and do not work under a service manager's groups. C1 for good costs over half more CPU
(`jvm-options.md`). Compiler directives cannot pause C2: an excluded method stays excluded.

## The gate

HotSpot already knows how to wait: when C2's queue is long, it compiles at tier 2 and does not profile. `OptimizerGate` sets the thresholds of that policy at run
time. No management interface can, so it writes them through the serviceability tables. `TieredStopAtLevel` would be one flag instead of six, but code generation
reads it too, so it was not touched.

- **Two flags were not enough.** With only `Tier3DelayOn` and `Tier3DelayOff`, p99 stayed at 6 to 10 s: a method ten times over its threshold ignores the queue.
  With `TieredOldPercentage` too, C2 still took 33 to 46 s of the start, through methods that had a profile from inlining. With the tier 4 thresholds it takes 10 s.
- **Taking turns by a file lock lost** (last in 0f6ec83). With one turn for four cores, the holder used a fraction of a core. Machines with 16 servers had done under
  a third of their compiling after ten minutes, used 18.2 cores against 11.8, and had a read p99 of 19.7 ms against 14.8.
- **Following the idle cores** needs no lock. Each server opens its gate at a random time and all close it under 20% idle. After two minutes the same
  machines had a p99 of 15.0 ms against 14.7. They still compile for longer than 0.3.0 does, which shows as server CPU in a cluster's first minutes.

## Warming up

- **Parsing and planning 1,800 or 9,000 scratch statements gained nothing** (3.3 to 3.6 and 2.8 to 4.1 s, against 1.8 to 2.7 s without). The guess was that the SQL parser
  dominates a cold router. A profile of the first 3 s showed no such place: the servers' loops took 3.0 of the 12 core-seconds, their C1 2.2, the routers' loops 1.4,
  their compilers 2.2, and the generator 2.0.
- **Real reads** warm the wire protocol, the routing and the servers together. A new router reads one row of each table through a private port, for at most 10 s, without
  recording usage. Writes stay cold, since a router must not write unasked. A cluster that has no tables yet is not warmed.

## First result

`benchmarks/cold-start.sh` at bed8406 and with 0.3.0, on four machines, in alternating order. Read p99 in s, by machine:

| | 0.3.0 | New | Ratio; the target is 0.125 | `cluster up`, s: 0.3.0; new |
|---|---|---|---|---|
| Restarted with its tables | 10.3, 10.3, 9.3, 9.2; two runs had about 6,000 failed requests | 1.6, 1.0, 1.6, 1.3 | 0.10 to 0.18 | 48 to 59; 38 to 44 |
| Straight after loading them | 9.2, 6.6, 6.8, 5.4 | 1.7, 2.6, 1.5, 1.6 | 0.18 to 0.39 | 16 to 23; 17 to 21 |

The new build is under 100 ms after 10 to 15 s, and 0.3.0 after 20 to 40 s. From then until 50 s its p99 is higher than 0.3.0's (about 15 ms against 5), because it is still compiling.
On a slow machine, d52a7ec took 4.3 s straight after loading. The gate alone gave 1.8 to 2.7 s after a restart, so the warm-up's own gain is about a third.

## Routers need the gate too

That result was blamed on class loading and C1, which was a wrong guess: only the servers had the gate. Thread CPU times of each second after a restart, in ms,
as the mean of the first four. The four cores were a shared machine's, the load lasted 12 s, and each row is one run.

| | Routers' C2 | Routers' other threads | Servers' compilers | Servers' other threads | Generator | Read p99 of the 12 s |
|---|---|---|---|---|---|---|
| 8301ee5 | 1,190 | 500 | 560 | 970 | 700 | 1,712 |
| Routers gated (d552801) | 110 | 670 | 610 | 1,470 | 1,100 | 371 |

- **The probability on a busy machine** was a constant 2%, which would starve a router that saturates its own core. It is now the process's share of the cores, so that
  router always optimizes. Summed over a machine that is one open gate at any time, which still cost a cold cluster a tenth of its CPU; small processes now reach it in three minutes.
- **A router plans 300 scratch statements** while its views arrive. That had gained nothing while C2 took the cores. It is the only warm-up of a router whose cluster has no tables yet.

On two cores, `demo --duration 6s` failed its limit of 2 s for a request in 5 of 6 runs of 5a9f9ac, with slowest writes of 1.9 to 4.3 s. The cores were saturated by cold code, not waiting for syncs.
With the servers' warm-up below and the routers' gate it failed in 1 of 4 (1.2 to 2.4 s), and with these two changes in 0 of 8 (0.7 to 1.5 s). They were not measured apart.

## Large processes

The gate was made for many small JVMs. In a process of 256 servers it did harm: a replay is a stream of schema changes, and a rollout or any server's new role closed it too. C1's code also counts its calls, in memory that all loops share.
A process of more than 16 stand-ins now has no gate. A router of 32 or more shards closes it only for a migration, since unoptimized code was what kept its machine busy.

On 32 dedicated cores, with 256 shards in three processes:

| | With the gate | Without |
|---|---|---|
| A restart with 5,000 tables, until every shard serves | 53 to 73 s, in seven runs | 22 to 24 s, in four |
| Creating those tables in one rollout | 159 s | 27 s |
| `bench prepare` of 1,000 tables | About 70 s, in proportion to 6 minutes for 5,000 | 36 s |

`benchmarks/lose-zone.sh` at 98,000 queries/s, with 1,000 tables and six routers, once each, on different machines, and with 70 and 40 s of load before the reboot. Times run from the launch of the rebooted machine's process. No answer was wrong.

| | Gap at the zone's loss | All servers answer `/health` | All nodes are healthy | No request takes 1 s | Failed requests |
|---|---|---|---|---|---|
| 00507ff3 | 0.80 s | 25.0 s | 31.2 s | 34.4 s | 870,802 |
| No gate; ports bound concurrently | 0.86 s | 10.3 s | 11.9 s | 16.2 s | 0 |

In the second run the launcher and the JVM, which touches its heap, took 2.0 s, the warm-up 1.1 s and opening the directories 0.9 s. The process listened after 4.2 s, and its shards had primaries 1 to 2 s later. The script's figures are later because it asked 256 busy servers one
after another, which it no longer does. The binds had the same fault, and their own gain was not timed.

## No supported mechanism replaces the gate

| Instead of the gate | Result |
|---|---|
| A compiler directive that excludes C2, added and cleared through `DiagnosticCommand` | A method that got hot meanwhile is marked "not compilable on level 4" and stays at tier 1 for good. Adding the directive took 440 ms. |
| `HotSpotDiagnosticMXBean.setVMOption` | None of JDK 25's 14 manageable flags concerns a compiler. |
| C2 threads in `SCHED_IDLE`, with `Tier3DelayOn=1` so that waiting methods are not profiled | Read p99 7.3 s against the gate's 0.62. Servers' C2 took 1.8 of 4 cores, since the class ranks threads only within a process's scheduling group. |
| The same, with all nodes in one session, and so in one group | 5.1 s against 0.44. That one group also lost a third of the cores to other work, in both runs. Services and containers have their own groups anyway. |
| Profiles in the ahead-of-time cache | They make C2 start sooner, not later (`jvm-options.md`). |

One run each, as above. The gate stays, but only on the JVM for which its flags' types are known: 64-bit HotSpot 25 on Linux. Any other keeps its own policy.

## A new primary

A replica had never run the write path, a primary's reads or an election. After a kill it loaded 105 to 148 classes, and interpreted them while writes and reads waited.
The ahead-of-time cache's training covered the classes of a planned promotion (12 were left), but the cache holds no compiled code and no pattern switch, and had no stream service.

`server.warmup` now runs three servers in memory on a simulated clock before the real one starts: 70 rounds of writes, a transaction and each kind of primary read, then an election
and a schema change. A server compiles a method after 60 calls. The closed gate keeps these calls out of C2's profiles, and the cache's training runs them too.
Writing to the real shard was not an option, and a scratch shard on real sockets and files would have needed ports and hundreds of syncs.

One shard at 1,172 requests/s with TLS, its replicas on two shared cores, and the primary killed after 12 s:

| | Slowest read, ms | Slowest write, ms | Classes loaded | A server's start, CPU s |
|---|---|---|---|---|
| 5a9f9ac | 464, 299, 185 | 565, 317, 230 | 105 to 144 | 2.1 to 2.6 |
| 8301ee5 | 150, 143, 118 | 179, 182, 109 | 3 to 17 | 2.6 to 3.3 |

With the stream readers of `failover-stalls.md` a start takes 2.8 to 3.4 s. Anonymous memory is 62 to 70 MB after a start, against 56 to 67.

## Result

`benchmarks/cold-start.sh` at 747380b and with 0.3.0, on an otherwise idle virtual machine: six clusters at once, each on its own four cores, first 0.3.0's and then the new build's.
The host withheld a quarter of the CPU time from the first and a sixth from the second, which favours the new build. No request failed. Read p99 in s, by set of cores:

| | 0.3.0 | New | Ratio; the target is 0.125 | `cluster up`, s: 0.3.0; new |
|---|---|---|---|---|
| Restarted with its tables | 8.5, 7.3, 8.2 | 0.13, 0.30, 0.25 | 0.015, 0.042, 0.031 | 60 to 61; 44 to 45 |
| Straight after loading them | 8.7, 6.8, 7.1 | 0.84, 0.68, 1.08 | 0.096, 0.099, **0.153** | 21; 25 |

On four cores of a shared machine, 53f25f5 had 0.25 s against 7.0 after a restart. Straight after loading it had 0.52 and **4.7** s against 7.0 and 7.4. During the 4.7 s run
the machine's load average was 92 and `cluster up` took 53 s instead of 23; that run was not profiled. A later run of main, which had all four cores, took 0.77 s.

## What is left

The first two seconds are bound by CPU. At tier 2 the load itself takes 2.8 of the 4 cores, and the generator's own compilers take 0.6 more. The rest compiles what no scratch run
reaches: sockets, datagrams and, in a cluster that started without tables, the routers' sessions and routing.
