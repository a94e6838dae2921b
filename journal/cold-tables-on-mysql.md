# Cold tables, and what a statement on MySQL costs

## Problem

[The steady workload](steady-load-on-mysql.md) had a read p99 of 4.0 ms against 1.4 direct. MySQL's counters show that a fifth of its statements need a new
pin, so the p99 is that of a cold statement, however long the run.

## The roofline

On these virtual machines a statement costs mostly wake-ups and cold caches: `DO 0` takes mysqld 16 µs on a busy connection, and 60 on a loaded machine. A warm
point select needs three sends and three or four wake-ups in a router, about 85 µs of the 130 in its profile. The other 45 are a flat profile of Java code.

| mysqld, µs, one connection | |
|---|---|
| A read of a random one of 5,000 tables | 220 |
| `SHOW CREATE TABLE` between two `SET`s; the prepare; `gtid_executed` | 205; 60; 35 |
| The query for triggers and cascades, once for each write pin | 600 to 780 |

## Changes

| Change | Removes | Measured |
|---|---|---|
| A cold read or lock shares its pin's round trip, under a predicted statement id. The query for triggers starts at the prepare's reply. | One round trip | Together with the next only: read p99 7.0 to 4.5 ms at 6,000/s, and 10.8 to 7.4 at 12,000, in single runs |
| A router remembers what MySQL has prepared | A round trip for most clients' prepares | See above |
| A version's request omits row changes, so no member opens a dump ([pending versions](pending-versions.md)) | A connection for each cold merged read | Median of four shards 11.4 and 12.0 to 4.7 to 5.4 ms; servers 435 and 494 to 278 to 289 µs |
| Periodic work is spread and skipped, heartbeats go to silent connections only, and three caches are plain maps | About a tenth of a router's profile | Not timed apart; the routers' CPU shows no gain |

## Old and new

32 virtual cores, 16 shards on tmpfs, 6,000 requests a second for 20 s in a rollout, alternating. Old is ff91b21c and new 978f07c7, which also reads the
primaries' logs. The time limit ended the third old run. None had a failed request. Routers had run for under two minutes, and their CPU includes compiling.

| | Read p50 / p99 / p99.9, ms | Write p50 / p99 | mysqld; servers; routers, µs |
|---|---|---|---|
| Direct | 0.66 / 2.62 / 9.0 | 1.66 / 4.90 | 961; 403; 85 |
| New | 1.39 / 5.18 / 12.0 | 4.67 / 11.26 | 1,426; 289; 418 |
| Old | 1.42 / 6.43 / 25.0 | 5.22 / 10.82 | 1,441; 494; 457 |
| Direct | 0.60 / 1.92 / 4.6 | 1.52 / 4.22 | 877; 367; 92 |
| New | 1.23 / 4.38 / 10.2 | 4.29 / 8.83 | 1,320; 280; 429 |
| Old | 1.27 / 5.54 / 23.4 | 4.80 / 9.86 | 1,375; 435; 417 |
| Direct | 0.49 / 1.60 / 4.3 | 1.30 / 3.10 | 780; 327; 72 |
| New | 1.20 / 4.48 / 10.5 | 4.29 / 9.47 | 1,313; 278; 424 |

## Loops and placement

Single runs of 15 s with the first three changes. Direct had 0.52 / 1.75 and 0.52 / 1.62. No variant wins at both rates, so the defaults stay.

| Read p50 / p99, ms | 6,000/s | 12,000/s | At 12,000: mysqld; servers; routers, µs |
|---|---|---|---|
| Without the first two changes | 1.46 / 7.04 | 2.29 / 10.75 | 1,150; 187; 296 |
| Four loops, the default | 1.38 / 4.51 | 2.06 / 7.39 | 1,139; 180; 285 |
| Eight loops, `router_poll_batching: never` | 1.45 / 6.30 | 1.54 / 7.26 | 1,293; 195; 399 |
| Executors in servers | 1.31 / 7.68 | 2.18 / 7.17 | 1,009; 367; 153 |

## What failed

- **Polling for 1 ms instead of sleeping** (139f2592). The host withheld over a quarter of the CPU in that sitting, so it decides nothing. At 6,000/s reads had
  1.12 / 7.8 ms and routers 732 µs, against 1.60 / 16.5 and 406 without batching, and 2.5 / 213 by default. At 12,000 the first two had a p99 of 578 and 203 ms,
  and the default, which ran first, fell behind and counted 62,218 failed requests.
- **`session_track_gtids = ALL_GTIDS` instead of the pin's query** would save under 35 µs. **`optimizer_search_depth = 1`** does not shorten the query for triggers.
- **A write behind its sentinel in one round trip** was rejected. It would run after a failed sentinel, and no rollback undoes it if the table has left InnoDB.
- **A remembered absence of triggers** was rejected, since it would miss one that is created under `sql_log_bin = 0`.
- **ShardingSphere-Proxy** [was misconfigured](peer-benchmark-on-mysql.md) and fell behind again, even at 1,500 point selects a second on six cores of a loaded machine, so its 507 to 964 µs are no valid comparison.
  In those two rounds a router took 239 to 292 µs and two HAProxy hops 96 to 114. mysqld took 384 and 401 for text against 239 and 246 direct, and 319 and 327
  for prepared statements against 225 and 222, confirmations included. One router run had a p99 of 512 ms.

## What remained

[A later entry](latency-on-mysql.md) continues from here.

- A write takes three round trips and a replica's execution, and a cold one the query for triggers too.
- A cold merged read asks a server for each shard's version. Parsing and planning are 17% of a loop when half of the requests are merged text.
- With executors in servers, a write whose answer is lost still takes 9 s to become error 9005.
