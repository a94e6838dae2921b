# The figures of 0.4.0

As its manual had them, with one process a server. Times are in ms unless marked. [The other runs](separate-machines-0.4.0.md) have their own entry.

| Hardware | Description | TLS |
|---|---|---|
| **Full** | Virtual machines on shared hosts: 40 of 6 cores for routers, generators and consumers, and 96 of 4 cores for the 768 servers | yes |
| **Small** | 3 and 12 such machines with 64 shards, at the same load for each router | yes |
| **One machine** | A virtual machine with 32 cores, on loopback | no |

The separate machines are joined by a user-space tunnel that uses their own cores, and in every run some lost 10 to 50% of their CPU time to their hosts. Those decide a merged p99,
so the **median router** is given too. **The floor** is the p99 of a bare TCP echo at the same request rate, from the routers' machines to 12 others.

## The full load

256 shards of 5,000 tables and 100,000 rows, 40 routers, 60 consumers and 300,000 queries/s, during a 60 s rollout of the ten busiest tables (`benchmarks/machine-load.sh`).
0.3.0 ran hours earlier, on other machines; beside it, an earlier build of this release had 44 and 30.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Failed, of 18 million requests | 524 | 0 |
| Tables audited for lost writes | 4,750 | 5,000 |
| Read p99: merged; median router | 1,565; 32 | **68; 25** |
| Write p99: merged; median router | 2,834; 58 | 105; 38 |
| Busy cores, servers + routers | 95 + 41 | 91 + 38 |
| The floor: merged; median router | 83; 82 right after, and 18; 17 ten minutes later | 22; 20 |

One router, whose machine lost 20% of its CPU time, had 1,663. A server's PSS was 120 MB at the median, and stream lag had a p99 of 344.

## A flash sale

The same clusters with 3,000 pooled connections a router, and twice the load for 60 s. The floor at that rate was 30, and 29 for the median router.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Failed, of 72 million requests | 4.7 million | 0 |
| Read p99 of those 60 s: merged; median router | Timeouts; timeouts | 561; 118 |
| Merged p99 normal again | Not within 60 s | After 2 s |

![Latency through the flash sale](flash-sale-latency-0.4.0.png)

## The three failures of scale

The first two ran during one 20-minute run of the full load with an earlier build of this release, in which one router's machine was lost, so writes were not audited. **Three other routers, the only ones
whose machines lost over 10% of their CPU time, fell seconds behind, and 129,130 of 342 million requests timed out there.** The median router's read p99 was 19 before,
22 during the migration and the catch-up, and 25 during the rest of the migration.

| Failure | Scenario | Result |
|---|---|---|
| Notification storms | `benchmarks/migrate-all-tables.py`: all 5,000 tables are altered, one shard at a time, with two primaries killed | 17.6 minutes, as paced; a step took 3.2 s. 97 KB a shard and router, at most 113. Every shard has each change once. |
| Old resume points | `benchmarks/streams/catch_up.py`: six hours of a generated log with 1,000 changes and 5 failovers a shard, read on 8 cores through the library. The consumer and one of its servers were killed. | 648 million events in 344 s, all checked. `stream` had the first event of every shard after 1.0 to 1.2 s, and once 2.2 s, in eight runs. |
| Replicas 90 s behind | `LAGGING_SHARDS=20 benchmarks/machine-load.sh`: both replicas of 20 shards, through a 60 s rollout at the full load | 0 wrong and 0 failed of 18 million requests. Read p99 was 44, and 32 for the median router. The lagging replicas answered 366,000 reads, and passed 289,000 on for lack of the new definition. |

## Targets

| # | What | Target | Measured | Met | Hardware and command |
|---|---|---|---|---|---|
| 1 | p99 at the full load | Reads 1.5x the floor, the median router 1.15x; writes 2x; none failed | 3.1x, 1.23x; 4.8x; none | **p99: no** | Full |
| 2 | A flash sale | None failed; the median router 2x the floor; normal after 5 s | None; 4.1x; 2 s | **p99: no** | Full |
| 3 | A router saturated on one core; router CPU at the full load | 1.5x the rate of 0.3.0; 28 cores | 17,700 to 25,600 queries/s against 8,700 to 12,700, in two runs of three routers with an earlier build; 38 cores | Rate only | Small; Full |
| 4 | Four times the capacity | 90% of the best rate; statements end within 1 s or 4x their cost | A router: 95, 91, 89%, within 0.68 s. Scans: 100, 98, 105% (70 to 96% in longer runs), within 1.6 s, or 4.2 times their cost. A shard: 101, 120, 115%, within 0.48 s. | **Not in every run** | One machine, `benchmarks/overload.py` |
| 5 | Beside a hot row, scans or a slow shard | No error; p99 1.5x | No error. Reads beside a hot row 1.41, 1.19, 1.25x; scans 1.35, 1.57, 1.46x; a slow shard 2.08, 1.55, 1.86x. Alone, 0.7 to 0.9. | **Only the hot row in every run** | As for 4 |
| 6 | 8 cold shards on 4 cores | An eighth of 0.3.0's read p99; none failed; start at most 15 s longer | Restarted: 0.13 to 0.30 s, or 0.015 to 0.042 of 0.3.0's. Just loaded: 0.68 to 1.08 s, or 0.10, 0.10 and 0.15. None failed; at most 4 s longer. Three runs each, side by side, in which 0.3.0 lost more CPU time to the host. | Yes, **except one run** | `benchmarks/cold-start.sh` |
| 7 | A machine is killed, cut off, slowed or powered off | Its shards' reads 4x the floor; writes 0.7 s; none failed | Read p99 of the shards in failover: 94, 42, 59, 53 (0.3.0: 187, 168, 98, 307). Slowest write: 0.86, 0.67, 0.76, 0.68 s (0.84, 0.77, 0.55, 1.14). None failed. Four runs of four faults each, under unequal conditions; the last two detected silence 50 ms sooner than this release. The floor was not taken. | **Not in every run** | Small |
| 9 | Every table is altered | 20 minutes; p99 1.2x, also on the driving router; 100 KB | 17.6 minutes; the median router 1.3x, the driving one 1.5x; 97 KB | **p99: no** | Full |
| 10 | Six hours behind | First events in 2 s; 10 minutes; p99 1.2x | 1.0 to 2.2 s; 5.7 minutes; the median router 1.17x, together with the migration | Yes, but for one start | Full |
| 11 | 512 shards, 80 routers, 1,000,000 queries/s | The median router 1.5x the floor; none failed | 434,000 of 40 million failed, on 9 routers, and the median router had 313; an earlier build had 311,000 and 110. The floor was 35 with 48 target machines, and 121 with 12, which it saturates. 40 s. | **No** | 80 and 170 machines as in Full |
| 12 | From MySQL's binary log to JSON | CPU a row 4x less than Debezium, and 10x for 60 consumers; first event in 1 s | 14.0 to 14.9 µs against 40 to 41, or 2.8x; 8x; 0.5 to 0.6 s against 6 to 9. Process starts count, over 3 million rows; over 9 million, 10.3 µs. | **CPU: no** | One machine (overloaded), `benchmarks/debezium/beside_mysql.py` |

`stream --exec`, with a consumer that checks every line on the same 8 cores, reads 1.0 to 1.2 million events a second once warm, on one machine with 24 shards. That would be 9 to 11 minutes for target 10.
