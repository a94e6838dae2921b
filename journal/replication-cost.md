# CPU per replicated write, and failover time

## Problem

The full load's 30,000 writes/s are about 120/s per shard, too few to batch. The first version took 2,290 µs of CPU
per write over the three processes: 69 cores of a budget of 150.

All figures are from `ReplicationBenchmark` (three JVMs, 200-byte entries, real syncs, a state machine that
does nothing) on a shared 32-core virtual machine with a load average of 13 to 60. Absolute values vary by
40% between runs, so variants ran at the same time and are compared within a run.

## Where it goes

| Thread | µs per write | Times scheduled per write |
|---|---|---|
| Leader's event loop | 500 | 3.3 |
| Each follower's event loop | 330 | 1.9 |
| Each sync thread | 270 to 340 | 3.1 to 3.5 |

60% of the samples are in the kernel, half of those in context switches, unlocks and virtual disk
notifications. No Java method stands out. The cost is the number of wake-ups, at 100 to 170 µs each with cold
caches. A commit needs two syncs, one wake-up for the proposal, two on one follower and one for its answer:
about 1,200 µs at these prices. The rest is the third member.

## Changes

Sum of the three processes at 120 writes/s, in µs per write, without the JIT compiler's time:

| Variant | Run 1 | Run 2 | Run 3 | Commit p50 / p90 / p99 in run 3, ms |
|---|---|---|---|---|
| Both followers at once (`replication_hedge_delay` 0ms) | 1,640 | 1,230 | 1,740 | 1.2 / 1.6 / 4.9 |
| One at once, the other in batches, 4 ms hedge | 1,240 | 940 | 1,410 | 1.3 / 1.8 / 4.5 |
| Also no wake-up after the leader's own sync (the default) | 1,250 | 970 | 1,350 | 1.3 / 1.8 / 4.1 |

- **Batching the second follower saves 19 to 24%.** Commit p90 rose by 0.1 to 0.2 ms, and by 0.7 to 1.0 ms in
  run 2, when the machine was busiest. That follower also applies up to 60 ms later, except for schema changes,
  which are sent at once. Read index rounds go to one follower in the same way.
- **Skipping the wake-up** saved 16, 17 and 65 µs on the leader, which is lost in the noise of the sum.
- Not built: delaying the leader's own sync and committing on both followers. It also leaves two syncs, but
  keeps both message exchanges, and a commit would wait for the slower follower.

A wrong turn: batching first measured *worse*, at 2,500 to 2,700 µs. That warm-up was a closed loop, so the paced
phase took new branches, and compilation probably filled the measured window. The warm-up is now paced too, and
compiler time is reported apart. It is still 3 to 640 µs per write after 20,000 writes, so a real server at this
rate pays for compilation for many minutes.

Saturated, with 1,024 writes in flight, three runs of 5 million gave 219,000 to 262,000 writes/s at 7.6 to
7.8 µs in total, compilation included. The reference for a fully batched write is 5 µs.

## Failover

One shard and one router, four clients inserting about 160 rows/s in all, load average 60. The figure is the
longest statement around each fault. No statement failed, and 20 faults took 20 terms.

| Fault on the primary | Runs | Median | Worst | Target |
|---|---|---|---|---|
| SIGKILL | 8 | 172 ms | 679 ms | 1,500 ms |
| SIGSTOP | 8 | 1,845 ms | 2,104 ms | 3,000 ms |
| SIGTERM, which hands over | 4 | 58 ms | 96 ms | |

Both replicas see a killed primary's connections close at the same moment. They start pre-votes at once, and
the one with the shorter log or the higher member number yields, which avoids a split vote without a random wait.

## Rebuilding a member

A six-hour log that has never been pruned: 2.5 million entries, 5,000 tables, 683 MB. The time is from
`cluster replace` until the member is a replica, for each of the three in turn, on loopback.

| | Seconds |
|---|---|
| Applying the whole log | 36.1, 35.3, 37.0 |
| Downloading a checkpoint when more than 262,144 entries behind at the start | 15.4, 17.7, 15.6 |

The log is copied either way. Its 51 segments take 3 KB of heap in `Segment` objects. The first version of this
rule also made a delayed replica jump ahead, which `AvailabilityTest` caught; it now applies only during recovery.

## Elections under overload

48 server JVMs were pinned to 2 cores of the busy machine, the ratio of 768 to 32. Starting, idling and 16
competing busy loops caused no election beyond the first 16. Loading tables and then offering 6,000 queries/s,
far more than they could serve, caused 35 more at the default timeout and none with `election_timeout` 10s.
