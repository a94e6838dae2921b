# Where executors run, and what limits them

## Problem

The first executors ran in the shards' servers, so a read crossed two of our processes, and both replicas were polled for it.

## The roofline

At a few thousand statements a second on a loop, nothing is batched, and a packet costs mostly the wake-up of its receiver. In a router's profile,
57% of the CPU was system calls, and a third of the total was waking and switching threads. So count sends and wake-ups for a point select:

| Path | Sends | Own wake-ups |
|---|---|---|
| Two HAProxy hops | 4 | 4 |
| Router and server, with a confirmation | 5 | 5 to 6 |
| Router alone, with a confirmation; without | 3; 2 | 3 to 4; 2 to 3 |

## What each step gained

CPU in µs for a point select: 3,000 a second on two shards, one router, four cores of a virtual machine with a load average of 60 to 110. Two
alternating rounds of 6 s, so differences below a fifth are noise. "Ours" is router plus servers, of which 33 to 38 is their idle cost at this rate.

| Step | Ours, text | Ours, prepared | mysqld, text | mysqld, prepared |
|---|---|---|---|---|
| Direct | | | 209, 208 | 167, 182 |
| Executors in servers (51c88917) | 447, 401 | 380, 375 | 344, 338 | 329, 337 |
| [One poll](confirmations.md) and [cheaper sentinels](mysql-guard.md), not timed apart | 398, 373 | 388, 353 | 283, 276 | 275, 297 |
| Executors in the router | 261, 202 | 245, 193 | 357, 299 | 305, 257 |
| A text is parsed once for its shape | 231, 199 | 209, 196 | 315, 295 | 320, 259 |
| That, with `confirmations: 0` | 182, 181 | 211, 187 | 254, 226 | 215, 207 |

The shapes' gain shows better in profiles: parsing and routing fell from 14% of the router to 3%. A shape only ever finds a single shard, and any
other outcome parses the statement itself, so merges, errors and rewrites never see a placeholder that the client did not write.

Two later changes were not timed under load. A first write to a table took MySQL 1.4 ms of dictionary queries for triggers and cascades, and one
prepared query now rules both out. A steady shard is polled twice a second instead of ten times.

## The default

Routers host the executors while the cluster has at most four query loops and 24 MySQL servers. Each loop needs its own pins, connections and polls: with forty routers,
MySQL's default limit would leave each about 150 pins for 5,000 tables. With 48 MySQL servers, [executors in servers sustain a higher rate](latency-on-mysql.md), since more
loops cost them no more pins. No size between 6 and 48 was measured.

## What still limits the targets

One run of 12 s each on 32 dedicated virtual cores: 8 shards of 5,000 tables on tmpfs, semi-synchronous, two routers of two loops.

| Load | Path | Read p50 / p99, ms | mysqld; routers, µs |
|---|---|---|---|
| Text point selects, 8,000/s | Direct | 0.52 / 2.16 | 277 |
| | Routers, with confirmations | 0.84 / 2.04 | 425; 219 |
| `steady` in a rollout, 15,000/s | Direct | 1,253 / 1,614 | 968 |
| | Routers, with confirmations | 8,651 / 10,093, and 6,972 failed | 686; 675 |

Neither path had a wrong answer, and neither kept up with the mixed load, so that run gave no valid figure; [later ones](steady-load-on-mysql.md) did. Routers fell much further
behind. Their ten cores were more than their four loops can use. The suspect is ZGC, whose soft limit was 256 MB, close to an estimate of the pins and shapes that
they held. The limit is now twice that, and both caches are bounded by the heap; that has not been measured.

A second cause: under a backlog a pool grows, a statement takes whichever connection is free, and most then need a new pin, which costs
several reads. One primary ran 12,000 `SHOW CREATE TABLE` during that run, although it was warm. Giving a free connection first to a waiter whose table it has pinned is
the next thing to try.

CPU is limited by the wake-ups above, and more loops make each colder. A confirmation adds 50 to 100 µs to a replica, and only sharing removes it.
