# Shedding load

## Problem

Beyond capacity, statements queued until they timed out. The only bounds were counts (4,096 calls a shard, 8,192 a
server), which are seconds of queue for expensive statements. The goal: 90% of capacity completed at twice that rate,
and recovery within 2 s, with nothing shed for a pause, a failover or a cold JVM.

## Design

The router measures latency end to end, and limits unfinished statements once the median has been 25 ms above the
lowest latency for 1.5 s (`ConcurrencyLimiter`).

- **Shedding on servers by delay** was not built. A server cannot see how long a request waited in its socket, and a
  refusal there costs it a read and a write. The router's measurement includes the server's queues.
- **An absolute latency threshold** shed 20,996 statements in a simulation of a 150 ms network at half of capacity.
  Subtracting the lowest latency fixed that. A network that becomes slow is recognized only when the limit has halved
  the throughput, so it still costs a short episode.
- **The router's limiter at first counted every statement.** When one shard's writes were most of a router's traffic and
  queued, it shed up to 45% of the other shard's reads in a second, although they took 4 ms. The test had given the healthy shard
  the larger share. A statement that joins a queue of 32 or more, or a limited one, now counts for that queue only. A saturated
  router is still limited: by the queues' limiters if they are long, since their latency includes its queue, and otherwise by its own.
- **Cold JVMs** are exempt for a minute of traffic. Overload in that minute is handled as before.

## Measurements

`benchmarks/overload.sh`, with clients that do not retry 9004; surges of 7 s, three in each row, the builds side by
side on an idle machine. No answer was wrong. Latency includes the wait in the generator's pool.

| Layout | Build | Measured capacity | Served at twice that | p50, ms | Shed |
|---|---|---|---|---|---|
| 4 shards on one core, 4,500 connections | No shedding | 36,728 | 179, 158, 170% | 481, 471, 453 | |
| The same | 50 ms target | 36,610 | 132, 156, 168% | 1,712, 647, 532 | 36,870, 0, 0 |
| 8 shards on one core, 9,000 connections | No shedding | 28,060 | 189, 202, 199% | 279, 31, 26 | |
| The same | 25 ms target | 6,976 | 201, 200, 198% | 5, 2, 3 | 0 |
| 8 shards and the router on two cores | 25 ms target | 23,377 | 172, 189, 200% | 442, 160, 81 | 26,594, 22,820, 4,815 |

In the last row p99 was back under 10 ms within 2 s of each surge's end.

**The goal is not shown by these runs.** Capacity grows with the queue, because batches do: one core of servers
answered 37,000 a second with 256 connections and over 60,000 with 4,500. So twice the measured capacity was at most 1.3
times the real one. `CAPACITY` now overrides the measurement. The 6,976 is unexplained: that run is 6 s long and
starts just after 24 JVMs are pinned to one core, but an effect of shedding on clients that retry has not been excluded.

- At a target of 50 ms the limiter hardly engaged, since 4,500 connections at 60,000 a second are only 75 ms of queue,
  and one clear interval restarted the detection. Hence 25 ms, and a count that decays.
- A connection has one statement in flight, so most of the queue is in the client's pool. Shedding shortens that only if
  refusals are much cheaper than answers. If a refusal costs `r` and an answer `s` on the saturated cores, twice the
  capacity leaves `(s - 2r) / (s - r)` of it, and 90% needs `r < 0.09 s`. That holds when servers are the limit, where `r` is zero.
  It cannot hold for a saturated router, whose cost is mostly the socket calls that a refusal needs too.
- A first run on a busy machine completed 61%. It also prepared statements on thousands of new connections, so the
  script now sends text.

# Admission by the router's own lag

`ConcurrencyLimiter`, described above, is last in 7bfe812. It took any latency for its queue: lock waits, scans and other shards' time.
`OverloadRoutingTest` reads all shards beside a slow one; with the limiter, statements are refused within seconds. It also saved a saturated
router nothing, since a refusal costs the same socket calls as an answer.

`Admission` looks only at the loop. An iteration starts a bounded number of calls, and the rest wait in arrival order until the sockets have been
polled. What a server takes has no influence, so there is no base latency to learn and no warm-up in which to stay off.

- **A connection has one statement in flight**, so waiting is already backpressure: 3,000 connections at 15,000 answers a second wait 0.2 s.
  Refusing earlier than necessary only turns answers into refusals, so the limit is 750 ms, which leaves a started statement 250 ms of its second.
- **A time budget** for an iteration was not built. A count needs no clock, and a cold JVM's long iterations do no harm.
- **Stopping reads from client sockets** would save parsing before the wait, but costs two `epoll_ctl` calls a statement.
- **256 calls an iteration was too few.** Requests share packets only within an iteration, and 256 calls on 64 shards are 4 for each.
