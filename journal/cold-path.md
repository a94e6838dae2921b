# The path through a process that was asleep

## Problem

A shard at the full load gets 1,172 requests/s, so nearly every message wakes a process whose caches others have emptied. A point
select is 0.4 µs of work, and cost a shard's three event loops 240 µs and a router's query loop 115 µs.

Unless stated, variants ran at the same time on a 32-core virtual machine with a load average of 60 to 110, one process a server,
5,000 tables and 60 consumers. Each variant is one shard or one router, in one run: compare within a table, where 4% is noise.

## Roofline

| | Packets between nodes | Wake-ups of servers | Syncs | Servers' CPU at 40 µs a wake-up (a C echo) and 200 µs a sync |
|---|---|---|---|---|
| Replica read (30%) | 2 | 1 | | 40 µs |
| Relayed primary read (60%) | 3 | 2 | | 80 µs |
| Write (10%) | 4, a share of the standby's 2, and TCP's acknowledgements | 4, and the standby's share | 2.2 | 620 µs |
| Event | A batch for each consumer every 350 ms | One for each 8 consumers | | 60 sends a batch |

That is about 125 µs a request. A router has two events a request, so 80 µs if none shares a wake-up.
Measured: 2.15 wake-ups of event loops a request, against 1.9 above. `strace` showed one receive and one send in each, and under 5
timer expiries a second on a primary. So there was no spare wake-up to remove, and heartbeats already ride on appends under load.

In `perf`, half of an event loop is compiled Java, with no method over 1.2%, and 38 to 43% is the kernel, over half of that in switching
to the thread and waking the next. Time follows the number of methods and objects that a message touches.

| Share of a server's event loop | |
|---|---|
| Netty's datagram channel, with its JNI calls back into the JVM | About 10% |
| The JDK's DTLS records | 5%, and part of the 2.7% in stubs |
| Executing reads | 5 to 6%. The memory budget, the work meter, collations and predicate locks were each below the 0.9% that the profile lists. |
| Compressing stream batches | 2% |

## A datagram socket without a channel

`EpollDatagramSocket` registers a descriptor with Netty's epoll loop and calls `recv` and `sendto` from two fixed buffers. It asks for the
sender's address only while some path is unconfirmed. It reads until the socket is empty: that last call finds the kernel's code in the cache.

| Event loops' CPU a request, µs, in successive intervals | Channel | Descriptor |
|---|---|---|
| Servers, 1,172 requests/s, TLS | 291, 266, 226, 183, 225 | 260, 245, 203, 170, 196 |
| The same with the thresholds below | 256, 246, 212, 180, 224 | 219, 220, 189, 164, 196 |
| Router, 3,750 requests/s, TLS | 119, 115, 113 | 113, 110, 107 |

It uses `io.netty.channel.unix.Socket`, which is public but marked internal, so an upgrade of Netty may need a change here.

## Compile thresholds

C2 compiles a method after 5,000 calls. A write path that runs 15 times a second therefore stayed for minutes in C1's profiling code, which
touches a counter at every branch. Servers' CPU in µs a request at 156 requests/s a shard, as event loops + compilers:

| Options | Start-up, s | 0 to 40 s | 40 to 80 s | 80 to 120 s | 200 to 240 s |
|---|---|---|---|---|---|
| The JVM's thresholds | 3.0 | 982 + 424 | 589 + 231 | 493 + 108 | 410 + 34 |
| C2 after 1,000 calls | 3.0 | 766 + 744 | 447 + 229 | 399 + 139 | 352 + 28 |
| **C1 after 60 calls, C2 after 300** | 3.6 | 545 + 1,006 | 388 + 174 | 372 + 64 | 356 + 17 |
| C2 only, after 1,000 | 3.2 | 1,039 + 548 | 523 + 246 | 419 + 139 | 345 + 17 |
| C1 only | 1.6 | 766 + 28 | 642 + 12 | 624 + 4 | 615 + 2 |
| The JVM's thresholds, with profile replay | 2.7 | 992 + 436 | 602 + 232 | 485 + 96 | 407 + 39 |

At 1,172 requests/s the total over the first 15 s rises from 826 to 888 µs, but the event loops' part falls from 466 to 298. From 15 to 30 s it is
301 against 448. The compilation is the same work, done earlier, and it adds 3 to 5 MB (at most 112 MB). No trap limits, and a wider type profile,
changed nothing. **Compilation cannot be avoided on JDK 25**: its ahead-of-time cache holds profiles and no code.

**The price is the first seconds.** Without the ahead-of-time cache, the first 8 s at 1,172 requests/s took 1,171 µs a request against 721, and the next 8 s
535 against 692. Leaving C1's thresholds alone, and `Tier4LoadFeedback=1`, did not flatten that peak (1,165 and 1,123). On a saturated machine, with a load
average of 140, the read p99 of a new shard's first 30 s was, in seconds and three runs:

| The JVM's thresholds | Lower thresholds | Also compilers at nice 19 | Instead a 300 µs scheduler slice for the loops |
|---|---|---|---|
| 1.7, 2.0, 1.3 | 5.6, 6.5, 1.7 | 5.5, 3.6, 1.2 | 1.7, 5.4, 1.9 |

The generator's own delay was about half of each figure, so this shows a direction only. Servers' compilers now run at nice 10, which was not measured by
itself: at 19 they would get 1.5% of a contended core, and an overloaded interpreter might never be relieved. The slice needs a system call that Java lacks, and was dropped.

## Fewer wake-ups on routers

A query loop at the full load has an event every 130 µs, and a call takes milliseconds between machines. So the loop may sleep between polls.

| Router, 3,750 requests/s on one loop | Loop's CPU a request, µs | Wake-ups a request | Read p50, ms |
|---|---|---|---|
| No interval | 113, 110, 107 | 0.90 | 0.79 |
| **At least 500 µs between polls** | 93, 93, 87 | 0.54 | 1.43 |
| No interval; huge pages for code, and a heap touched at start | 113, 108, 108 | 0.92 | 0.79 |
| No interval; Shenandoah, huge pages and compact headers | 107, 103, 103, and 5 more in the collector | 0.95 | 0.76 |

A fixed interval would cut the rate of a client that waits for each answer on a fast network to a fraction. `PollInterval` therefore uses a tenth of
the calls' mean latency, at most 1 ms, and none unless 1.5 events would share it. It gets the latency from Little's law at the router's tick, so a query
costs one increment. `router_poll_batching: never` turns it off. Servers have too few events: at 1,100 a second, even 1 ms would gather only one.

## Routers' heap

A router's collector logged no allocation stall while its heap grew from 64 to 196 MB, so the 200 ms spikes between machines were not reproduced
here. The load generator's came from first touching memory, so a router of 32 or more shards now touches its soft limit at start too.

## Against 0.2.0 on an idle machine

`benchmarks/compare-builds.sh` at 7f42ef2: 64 shards, 10 routers and 60 consumers each, no TLS, a rollout, one generator. Both clusters stayed up, and runs
of only 15 s alternated. The time limit ended the second of three rounds, and the virtual CPUs waited 149 s for the host. No answer was wrong.

| Requests/s | Build | Read p99, ms | Write p99, ms | Generator's p99, ms | Server cores | Router cores |
|---|---|---|---|---|---|---|
| 20,000 | 0.2.0 | 10.1, 4.9 | 13.0, 8.6 | 3.4, 1.3 | 10.4, 7.2 | 4.0, 3.5 |
| 20,000 | New | 11.1, 4.3 | 14.6, 6.6 | 4.5, 0.8 | 8.7, 7.6 | 3.3, 3.0 |
| 40,000 | 0.2.0 | 446, 18 | 494, 21 | 16, 10 | 12.8, 11.2 | 5.8, 5.9 |
| 40,000 | New | 684 | 717 | 29 | 13.1 | 4.9 |

Routers use 15 to 18% less CPU. Servers gained nothing clear, and the highest rate with a read p99 of 5 ms is still about 20,000. The first round includes
compiling the paths of a rollout. A mistake: the script first ran both new clusters at once at 10,000 requests/s. The generators fell seconds behind, and in the first
run 58,286 and 116,927 requests failed; the cause was not found. Servers then used 6.5, 5.6 and 5.4 cores in 0.2.0, and 5.7, 5.0 and 4.5 in the new build, a ratio of 0.83 to 0.89.
The script now warms one cluster at a time.

The limit is the roofline above. At 156 requests/s a shard, warm servers take about 380 µs a request with 3.3 wake-ups of their event loops, and a wake-up of a JVM
costs about 100 µs where C needs 40. Fewer processes remove that; shorter code removed a tenth.

## Against ShardingSphere-Proxy

`benchmarks/shardingsphere/run.py --warmup-seconds 70 --seconds 10` on the saturated machine, in CPU µs a point select:

| | Proxy | Router | Ratio of medians | 5,000 tables |
|---|---|---|---|---|
| Prepared | 602, 250, 273 | 30.4, 33.8, 27.8 | 9.0 | 35.2, 34.8, 42.5 |
| Text | 470, 403, 422 | 31.0, 35.1, 31.9 | 13.2 | 30.3, 34.4, 28.8 |

Neither the shorter socket path nor batching moves it: the loop is already busy, and 24 of its 30 µs are in the kernel, which
`router-hot-path.md` traced to sending to the client. Without any user time the ratios would be 11 and 17.

## Left as it is

- **DTLS handshakes** run on their own thread, and reads use TCP meanwhile. In new JVMs, a server spent 0.39 s on 80 and a router 0.59 s on 96.
- **Young pauses** of a server at 1,172 requests/s: one every 1.8 s, with a median of 0.9 ms and a maximum of 2.2 to 5.1. That is 0.05% of the time,
  below the p99.
