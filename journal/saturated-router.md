# A saturated router

## Problem and roofline

With 64 shards and 3,000 TLS connections, one core answered 13,000 to 20,000 queries a second; the target is half as much again.

A query needs one `recv` and one `send` for its client, and a share of the packets to servers. On loopback that is 16 to 18 µs of kernel time with
full batches, so about 58,000 a second is the limit, and 7bfe812 added 31 to 44 µs of user time. A profile with 32 shards and 5,000 tables,
after the read state machine and before the changes below:

| Share of the process | |
|---|---|
| Kernel | 35% |
| TLS and Netty's pipeline, mostly for clients | About 25% |
| The collector's threads | 13%, and its barriers about 5% |
| Parsing, planning, routing and encoding | About 20% |

The expected culprit, looking up a plan's version for each query, was 2.3%, and `Catalog.find` 0.7%. A cache for each view would have had
misses of its own, so it was not built. What costs is state that belongs to one connection: with thousands of them, none of it is in a cache.

## Changes

| Change | By itself |
|---|---|
| Reading every waiting response at each poll | See `read-state-machine.md`. Between machines the router went from 1.14 to 1.9 times 7bfe812, together with a new TLS handler and warmer routers. |
| 1,024 calls an iteration instead of 256 | 28,600 against 24,400 a second, both with the serial collector. |
| Connections share their prepared statements | 196,000 handles were 30 of about 75 MB of live heap. User time 68 and 51 µs against 77 and 63, and the collector's 12 and 4.7 against 10 and 8.3, in one run on a busy machine. |
| One reply buffer for each loop; column definitions in one array | Within the noise of that run (75 and 54 µs). The code had 4% of the profile. |
| A plan keeps its result layout; `RecentIndexes` in arrays; correlation ids in arrays | Not measured by themselves. The first two had 2.9 and 1.7% of the profile. |

## Collectors

`benchmarks/saturated-router.sh` on an otherwise idle 32-core machine, all variants at the same time on one cluster. Thousand answers a second in
three successive intervals of one run. All but plain ZGC have compact headers and ask for huge pages, which ZGC did not get there.

| | 24 shards, one loop | 32 shards, two loops on the core |
|---|---|---|
| 7bfe812 | 21.0, 17.6, 18.8 | 15.1, 16.9, 16.8 |
| **ZGC** | 25.1, 26.7, 27.8 | 20.4, 22.5, 22.5 |
| ZGC with a soft limit of 512 MB | | 21.0, 25.2, 24.9 |
| Generational Shenandoah | 24.8, 24.6, 27.4 | |
| G1 | 28.3, 24.8, 25.6 | |
| Serial, 32 MB young | 28.3, 28.4, 29.2 | 27.4, 27.4, 26.1 |

ZGC has no compressed references, so the connections' objects are larger. It stays all the same. The serial collector paused a saturated router
for 10 to 20 ms every 0.7 s, mostly to scan the cards that 3,000 connections dirty, and large results would cause full collections. Between machines
the three had the same p99 at 7,500 queries/s. The larger soft limit had a worse p99 at that rate in both routers that used it (94 and 68 ms against 36, with
the machine's cores nearly all busy); the cause was not found.

For throughput alone: `SCHEMALOG_ROUTER_OPTIONS='-XX:-UseZGC -XX:+UseSerialGC -Xmn32m -XX:MaxTenuringThreshold=2 -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages'`.

## What is left

The router is at 40 to 45% of the roofline. Most of the remaining user time is TLS and Netty state of client connections. A new connection also prepares
its statements again, and each prepare costs nearly as much as a query.
