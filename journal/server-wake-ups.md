# A server's wake-ups, and hedging on a slow network

## Problem

At one shard's share of the full load (1,170 queries/s, 117 of them writes) three servers used 0.53 cores, although a point select is
0.4 µs of work. The guess was redundant timers and system calls. It was wrong.

Process figures are from one shard with TLS and one router, on 4 cores of a busy 32-core virtual machine. Variants ran at the same time.

## Counts

Per second on loopback with `term_witness` and 60 consumers, before any change (`perf trace -s`, 4 s):

| | Primary | Witness replica | Other replica | Cause |
|---|---|---|---|---|
| `epoll_pwait2` | 700 | 735 | 260 | A message or a finished sync. A timer is only its argument. |
| `recvfrom` (that found nothing) | 763 (1) | 786 (3) | 243 (1) | A request or a peer's message |
| `sendto` | 744 | 861 | 375 | A response, a peer's message or a stream batch |
| `pwrite64`, `fdatasync`, each | 107 | 82 | 51 | A write, or a batch on the standby |
| `futex` | 323 | 246 | 155 | 3 for each hand-off to the sync thread |
| Write to the eventfd | 15 | 64 | 48 | A sync that the event loop waits for |

The JVM's own threads wake under 10 times a second. A sync blocks three times: for the data, the inode and the flush.
So a query is three system calls, the minimum with epoll. A C echo with those three calls, woken about 650 times a second, takes
36 to 46 µs each time. A write needs two syncs of 190 to 220 µs and two peer messages. With about 2,200 wake-ups and 254 syncs a second,
the floor is about 0.14 cores a shard. With C2, 54% of the samples are in the kernel, 6% in BoringSSL and 2% in the replication module.

What was above the minimum was the hedge. At a 7 ms round trip the fixed 4 ms delay nearly always expired, so both followers got and
synced nearly every entry, and a read waited for the previous round before its own.

## Changes

- **The write hedge follows the 80th percentile of the commit latency**, and times each entry from its own start.
- **Slow read rounds overlap.** Every 4 ms a new round goes to the follower that has the older one, instead of the same round to both.
  Any append carries a new round. The timer is 2 ms later than that, so that the next read's wake-up usually sends the round.

A discrete-event model ran the real `RaftNode` for 600 s, with an echo of p50 6.9 and p99 31 ms. Latency is p50 / p99 in ms:

| Variant | Reads | Peer messages/s | Syncs/s | Leader timers/s | Confirmation | Commit |
|---|---|---|---|---|---|---|
| Both at once | witness | 472 | 343 | 2 | | 6.3 / 26.7 |
| Fixed 4 ms (before) | witness | 408 | 312 | 59 | | 7.0 / 26.4 |
| 50th percentile | witness | 345 | 281 | 34 | | 7.2 / 25.3 |
| **80th percentile** | witness | 313 | 266 | 16 | | 7.4 / 25.0 |
| 90th percentile | witness | 300 | 259 | 10 | | 7.5 / 25.5 |
| Before | read index | 951 | 324 | 70 | 9.5 / 32.6 | 6.7 / 27.1 |
| Rounds every 2 ms | read index | 1,274 | 254 | 309 | 7.4 / 27.8 | 7.8 / 28.6 |
| Rounds every 4 ms | read index | 820 | 253 | 128 | 8.4 / 27.8 | 7.7 / 28.8 |
| Also the later timer | read index | 772 | 253 | 20 | 8.5 / 28.1 | 7.7 / 27.1 |
| **Also no postponed hedge** | read index | 816 | 254 | 21 | 8.4 / 28.2 | 7.7 / 28.0 |

The last row fixes a defect that a new test found: appends to a silent follower kept restarting the read hedge.
At a 2.2 ms round trip the counts change by 3% or less. On a hot shard (21 times the load) with read indexes, every append starts a
round: 30 to 38% more peer messages, for a median confirmation 0.8 to 2.5 ms sooner.

Real processes, three pairs, behind a TUN device that delays every hop by a round trip of about 7 ms, the client's too
(this kernel has no netem). CPU is that of the event loops and sync threads; the compilers were still busy, with 50 to 120 ms/s.

| Mode | Build | CPU, ms/s | Peer packets/s | Read p50 | Read p99 | Write p50 | Write p99 |
|---|---|---|---|---|---|---|---|
| `term_witness` | Before | 319, 319, 323 | 459, 449, 449 | 17.7, 17.9, 17.0 | 40, 42, 39 | 25.6, 25.7, 24.6 | 49, 56, 48 |
| `term_witness` | After | 286, 303, 294 | 337, 346, 333 | 17.5, 17.8, 17.0 | 39, 42, 40 | 25.6, 26.4, 25.0 | 51, 57, 50 |
| `read_index` | Before | 312, 381, 343 | 1,062, 1,007, 1,080 | 23.4, 26.1, 23.9 | 51, 56, 50 | 24.5, 28.4, 25.0 | 57, 62, 52 |
| `read_index` | After | 286, 346, 312 | 871, 815, 852 | 22.4, 25.0, 22.9 | 49, 52, 50 | 25.5, 29.6, 26.2 | 54, 59, 55 |

## Tried and dropped

| Idea | Result |
|---|---|
| `O_DSYNC`; `O_DIRECT`; both (C, preallocated file) | Median CPU 186, 179 and 173 µs against 194, and three blocking waits in each. About 1% of a server, for a second write path. |
| No epoll timeout, `SCHED_BATCH`, pinning (C echo) | 37 to 43 µs a wake-up, against 36 to 46. |
| Never changing the active follower | 329 and 221 ms/s against 339 and 224, in two windows of one noisy run. |
| Also syncing on a follower's event loop | 328 and 206 ms/s in that run, and a slow disk would block replica reads. |
| Clearing `TCP_QUICKACK` after each message to a peer | 636 and 289 peer packets/s against 652 and 284. |

Not built: answering a read round together with the append's sync saves a packet a write, but makes reads wait for the disk.
