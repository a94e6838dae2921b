# The stream protocol

## Problem

Sixty consumers read 256 shards of 5,000 tables: 15,360 connections and 1.8 million events a second, with a p99 lag under
500 ms. A consumer resumes hours back with only a checkpoint, and must not disturb queries. At 117 writes a second per shard,
the cost is in messages, not in bytes: one message per event and reader would be 1.8 million system calls a second on each side.

## Options

| Question | Chosen | Rejected, and why (by estimate; not built) |
|---|---|---|
| How a row names its definition | Each run of rows carries its table name and fingerprint. | Announcing a version before a table's first row, as first designed. It saves 16 bytes a row, but the bytes then differ per reader, and each reader keeps up to 1.28 million (shard, table) entries. |
| Definitions | Fetched by fingerprint on the shard's own connection, cached for all shards. | Sharing one fetch between shards: a stalled shard would then block the others. |
| Backpressure | An absolute credit limit. A reader without credit leaves the live tail and later rereads the log. | Not reading the socket: definitions and heartbeats would be stuck behind the data, so a slow consumer would look like a dead server. |
| `--from now` | The last position before the opening time, capped by the primary's confirmed end. | The primary's end alone: a shard that is down at first would lose the writes between its return and the reconnection. |
| Who may refuse | Any server for a wrong term or the prune floor, which are committed facts; only a confirmed primary for an index past the end. | Asking all three: a refusal would wait for a server that is down. |
| Interrupted snapshot | Restart the shard, and say so. | Resuming from a key: the rest would be from another position, so it would not be consistent. |
| Passed on all shards | A shard mask per change id in the checkpoint, seeded from the servers' histories on a fresh start. | Counting events only: a reader that starts during a rollout would never signal. |

## Batch delay against lag and CPU

`stream-fan-out.md` and `stream-catch-up.md` supersede this section and the next, and `fan_out.py` replaces the script.

`benchmarks/streams/batch_delay.py --seconds 15`: 2 shards at the full load, 60 consumers in one process, 14,000 events/s. CPU
excludes JIT compiler threads. One run each, on a 32-core machine at a load average of 40 to 55, so CPU times are inflated.
The servers' share is the difference from a run without consumers that came second, on warmer code; trust it to about 0.05 cores.

| `stream_batch_delay` | Lag p50 | Lag p99 | Lag max | Consumers | Servers, over no consumers |
|---|---|---|---|---|---|
| 10 ms | 20 ms | 63 ms | 89 ms | 0.77 cores | 0.29 cores |
| 50 ms | 45 ms | 94 ms | 132 ms | 0.38 | 0.09 |
| **200 ms** | 121 ms | 236 ms | 270 ms | 0.17 | 0.06 |
| 400 ms | 223 ms | 432 ms | 598 ms | 0.14 | 0.05 |

The p99 is the delay plus 30 to 50 ms, which is mostly the time for a replica to receive an entry and learn of its commit. Beyond
200 ms little CPU is left to gain, and the margin to 500 ms is gone.

## Catching up beside queries

Catch-up reads run on the background thread for at most a quarter of the time. That caps one shard at about 55,000 single-row
transactions a second on the loaded machine, so six hours take 45 s; a backlog of 100-row transactions ran at 360,000 to
440,000 rows/s.

Four readers were catching up on one shard under 1,170 queries/s, and were paused and resumed every 6 s for a minute, so that
warm-up affects both sides alike. The median of each second's p99 went from 4.5 to 6.1 ms for reads, and from 9.2 to 10.3 ms for
writes. The machine was saturated and the readers ran on it, so this is an upper bound, but it is not zero. One cause is in the
server: a catch-up allocated about 2 KB for each entry, which with an 8 MB young generation was a 0.8 ms pause about 20 times a second
(from a recording made before the slice buffer stopped growing). Copying images from the log's buffer straight into the slice would remove
most of that; it is not built. A first attempt at this measurement started new readers for each run and mostly measured their JIT
compilers.

## Found in review

- Heartbeats come from the event loop, so they kept a reader for ever on a server whose disk hangs. Reads now time out.
- 256 large definitions could exceed the largest message, which would have stopped the server. Responses are cut at 64 KB.
- A filter that lists 5,000 tables by name was matched glob by glob on the event loop. Plain names are now hashed.

## The tests can fail

Three faults were planted in the source, one at a time, and `StreamPropertyTest` caught each: joining the live tail one
entry early, a version cache that ignores the version index, and repeating the first entry of a live batch.
