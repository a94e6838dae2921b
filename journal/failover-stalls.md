# Why losing a machine stalled reads

## Problem

When a machine with 16 servers was killed at 22,500 queries/s, the worst second's read p99 was 1,081 ms against 0.3.0's 668 (`separate-machines-0.4.0.md`). The goal is 50 to 60 ms, and 0.7 s for writes.
Times below are in ms, and "old" is 7bfe812.

The guess was a cold write path on the new primaries. That was one cause of several. That run's series already showed another: after a cut, the election's own second had a read p99 of 27, and the
stall came 3 s later, when the consumers gave up on their server. The rest came from a temporary trace of election steps, of routers' slow calls, and of event loop stacks every 3 ms,
with the JVM's class-loading and deoptimization logs. A shard's three servers are on three machines that share all their shards, so all 32 survivors change their work at the same moment, on 8 cores.

## Causes

Each figure is from one traced failover on a busy machine, so it shows a mechanism and not a distribution.

| Wait | Seen | Change |
|---|---|---|
| Waiting writes ran cold on the new primary, and reads queued behind them | 300 | The warm-up of `cold-start.md`. |
| The lost server's consumers moved to a stream service that had never run. The ahead-of-time cache lacked it too, since its training server has no readers. | 65 classes over 400 | The warm-up reads a stream: 2 classes in the first second. |
| Each consumer asked both servers before it accepted a fallback, all at once | 3 handshakes each | One, within 300 ms. Not timed by itself. |
| `Duration.multipliedBy`, in the redial backoff, initialized `BigDecimal`, which on JDK 25 squares large numbers | 450, once; 15 to 55 of CPU | `Backoff`. |
| A replica opened its relay connection to the new primary only when that was busiest | One handshake | It is opened beforehand. Not timed by itself. |
| Two-replica reads needed one term whose leader both had heard, so they stopped for the election | 160 | They compare the known generations, which is all that the terms stood for. 30,000 seeds pass; without the comparison seed 197 fails. |
| Optimized code had traps for the branches that a replica never takes | 106 and 78 deoptimizations | No traps; see below. |
| A pre-vote was refused by a replica that had yet to see the connection close, and was retried on a timer | 70 | The replica with the longer log campaigns at once, unless it is recovering. The first version lacked that exception, and could block the other's pre-votes for good. |
| A slow replica yielded, retried, and counted the reply to its abandoned request: a split vote | 370, in one of 15 elections on separate machines | Yielding postpones the retry. |
| A follower that needed a checkpoint asked the lost primary six times | In the simulator only; 2,250 by default | It asks the leader. |

During an upgrade, a pair of an old and a new replica never agrees in a two-replica read, so those reads wait for the primary.

## Traps

`benchmarks/lose-machine.sh KILL` at ff02c320: the 12 survivors of 6 shards share 2 cores of an idle machine, after 55 s of load. Three rounds, with the variants side by side.
That commit has the first six changes and the earlier pre-vote.

| | Worst second's read p99 | Read p99 of the shards in failover | Slowest write |
|---|---|---|---|
| Old | 280, 225, 487 | 276, 212, 477 | 631, 373, 573 |
| ff02c320, twice a round | 120, 154, 115, 93, 49, 89 | 79, 123, 82, 79, 33, 83 | 311 to 659 |
| **Without traps** (`PerMethodTrapLimit=0`) | 60, 71, 34 | 32, 36, 29 | 229, 276, 193 |
| C1 only, which never deoptimizes: the limit | 40, 23, 67 | 23, 17, 22 | 171, 86, 146 |

Code without traps costs a server 5% more CPU: 357 to 364 µs a request against 340 and 350, and 518 with C1 only (`server-options.py`, one run on a busy machine, with the optimizer's gate removed).
Its memory is the same. Servers have slack and routers do not, so routers keep their traps, of which a failover hit 31.

C2 also pauses for 5 s after a change of role or the loss of a peer. It had used 0.1 to 0.8 s in each of the survivors' first seconds, for each four servers. This was not timed by itself.

## Separate machines

64 shards on 12 machines, 22,500 queries/s. Each cell is the worst second's read p99 and the slowest write. No request failed.

| Build | Killed | Cut off | Slowed | Powered off |
|---|---|---|---|---|
| ff02c320 | 248; 786 | 58; 684 | 29 | 373; 1,434 |
| Old | 428; 836 | 84; 651 | 104 | 76; 528 |
| fa39f1d9, without traps; p99 was 84 before any fault | 97; 684 | 64; 856 | 56 | 103; 840 |
| Old; 32 before | 180; 774 | 71; 498 | 109 | 43; 506 |
| fa39f1d9; 32 before | 31; 268 | 38; 520 | 29 | 42; 569 |

In the first row's power loss, all routers saw one stall of a second after the elections had ended. Its cause was not traced.

## What is left

After a silent loss, writes waited 350 to 400 for detection, 100 to 130 for the election and 50 to 150 to be sent and run again. fc3fb7f6 made detection four pings instead of five, and
let the second replica join the first without waiting for its own last ping. In `silent-primary.sh 4 1400 8`, side by side on a busy machine, the slowest write took 420 against 510, and neither
run had another election. Three pings would end within one TCP retransmission or a full collection, so they were not tried. **That commit was reverted**: its gain was not visible on separate machines, and
the run of 512 shards had elections that no fault caused (`growth.md`). Whether five pings would have avoided them was not measured.

An election is three round trips and eight syncs on the two loops: each saves its term by a rename, and starts a segment. That was 40 on one machine, and was left alone, as were the formats that it needs.
Reads still wait behind the writes that a new primary gets at once: 50 for 22 writes on a busy machine.
