# Notification under load

## Problem

At the full load, a change took 309 ms (p99) from its log entry to all 40 routers, against a target of 50 ms from being saved. That
figure included the commit, 20 ms of polling, and the failovers of 16 of 256 shards, which are enough to decide a p99.

## Measuring it

| Method | Result |
|---|---|
| Poll `SHOW SHARD VERSIONS` every 20 ms | 12,800 rows a second from each router's query loop. It now runs every 250 ms, only to classify latencies. The saving was not timed. |
| The nodes' own timestamps, read once at the end | Exact on one machine. Wrong on several, see below. |
| The primary times the routers' acknowledgements (chosen) | One clock. An upper bound, since it includes the return trip. |

With the second method, the p50 on separate machines went from 25 to 42 ms across a commit, which looked like a regression. It was
clock drift: the *minimum* delay to one router was +16 ms and to another −23 ms, and the gap grew by 1.4 ms a minute. Above each pair of
machines' minimum, p50 / p99 were 13 / 63, 7 / 42, 11 / 35 and 18 / 84 ms in four differently configured runs before, and 8 / 37 after (64 shards, 10 routers).

## Delays on the path

| Suspect | Finding |
|---|---|
| A subscribed replica learns of the commit late | No: routers subscribe to the primary. |
| A round trip for the new definition | Only on a rollout's first shard, 0.4% of the changes. Sending definitions with deltas would multiply the bytes. Left alone. |
| One `Subscribe` bought one update | Real: a change that followed another within a round trip waited for the next `Subscribe`. |

A server now sends up to 16 deltas ahead, and takes the `Subscribe` messages as acknowledgements. The messages are unchanged. A router
merges the deltas that arrive during a fetch, or ten new definitions would take ten round trips.

The real publisher and subscriber in simulated time, 40 routers, ten changes 3 ms apart, with log-normal delays fitted to the loaded echo
(p50 7, p99 44 ms). Saved to all routers, p50 / p99 in ms, three seeds:

| A link's delay changes | One update a request | Pipelined |
|---|---|---|
| With every packet | 47 / 138, 48 / 120, 48 / 124 | 36 / 133, 37 / 136, 37 / 153 |
| Every 5 ms | 48 / 183, 47 / 141, 46 / 129 | 33 / 153, 34 / 127, 34 / 113 |
| Every 20 ms | 40 / 113, 39 / 134, 38 / 125 | 26 / 107, 27 / 120, 27 / 103 |
| Every 100 ms | 41 / 138, 40 / 110, 41 / 150 | 24 / 99, 24 / 94, 24 / 105 |

The median gains 25 to 40%. The p99 gains only if delays persist, as a queue's do, and is slightly worse otherwise. A ten-table rollout takes
twice the deltas and 35% more bytes; a one-table rollout is unaffected. **The floor is the slowest of 40 one-way trips**, whose p99 is about
97 ms under this distribution. So no protocol meets 50 ms on such a network.

## Idle packets

768 servers sent 30,720 heartbeats a second. With one TCP acknowledgement each, that is 1,536 packets a second for a router. The interval is now 2 s:
5.8 KB/s a router were measured, against 10.8. A server is unreachable after 4 s instead of 3. Role changes are still sent at once, so failover does
not depend on the interval, and a lost update is noticed within 2 s of the promised 10.

A longer interval would make a 0.1.0 router, which allows 2.5 to 3 s, give up on its servers. The bursts of 40 were not spread: at 30 µs a send they
take 0.06% of a server's time, and spreading them adds wake-ups.

## A planted fault that escaped

After these changes, 3,000 seeds no longer caught a confirmation without a read barrier. A router that hears all three servers almost always
knows of the new term, so the earlier catch was luck. The simulation now has a third router that hears one server only; it catches the fault at seed 17.

## A 5,000-table migration on 256 shards

Pipelining would send a delta for every commit, so after 32 updates a server sends one every 25 ms. That limit was not timed by itself.

96 servers to a process, TLS, 4 routers, 10,000 rows a shard, unpaced, beside 500 queries/s. The 12 cores had a load average of 45 to 125
from other work, so **bytes and heap are reliable, and times are upper bounds**. One run each.

| | Add a column, 256 shards | Drop it, 248 shards, without the validation pass |
|---|---|---|
| Time | 633 s | 428 s (other commits differ too) |
| Notification bytes of one router, both ways, heartbeats included | 70 MB, 54 B a changed table | 65 MB |
| Sent by the driving router | 2.38 GB | 1.17 GB |
| Whole live heap afterwards, driving and querying router | 32 and 36 MB | 31 and 36 MB |
| Read p99 before; in 40 s windows during | 36; 33 to 205 ms | 9; 39 to 103 ms, and one of 5,407 ms |
| Failed or wrong | 0 | 0 |

The first run showed that every change went to its primary twice, first to be validated. That pass is now skipped if no row can violate the batch.

Each run had one stall of 6 s. The likely cause is a full collection in a packed server process: a forced one took up to 8.9 s. It was not confirmed
with a GC log. A router spent about 200 s of CPU, compilation included, and its control loop's profile was flat: a fifth in the catalog, the rest per delta.

## Resending everything, under real SQL

`SHARDS=2 ROUTERS=8 RATES=500 benchmarks/resend-everything.sh` on 8 cores: 5,000 tables, a ten-table rollout, alternating runs of 8 s after 10 s of
warm-up. The primary encodes the whole catalog once for each router, on the loop that serves queries. No request failed.

| | Read p99, ms | Write p99, ms |
|---|---|---|
| Deltas | 18, 5, 4 | 31, 11, 7 |
| Every definition with each delta | 578, 524, 289 | 762, 729, 487 |

This is not the largest size that would run. With 4 shards and 40 routers, the 52 new JVMs overloaded the 8 cores even with deltas (read p50 2.9 s).
The first version of the script also resent after every `CREATE TABLE`, and never finished loading.
