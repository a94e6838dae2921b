# Altering all 5,000 tables

## Problem

256 shards, one at a time, in 20 minutes leaves 4.7 s a shard. Release 0.3.0 took 13 s, sent each router 245 KB a shard, and the driving
router had 2 s of slow queries at the start.

## Method

4 shards, 2 routers, 5,000 tables in 300 shapes, 4,000 queries/s, `ADD COLUMN` on every table, on a cluster that had just started. The 32 cores were
shared, at a load average of 50 to 140, so **bytes are reliable, CPU times are good to about 20%, and latencies compare only at equal load**. One run each.
No run had a wrong answer. Round trips were those of loopback.

| Build | Load average | Seconds a shard, check included | A shard's step | Notifications a shard and router |
|---|---|---|---|---|
| 0.3.0 | 60 to 90 | 13.3 | 7.4 in the median, 18.9 at most | 245 KB |
| Now, with a primary killed in its step | 55 | 4.0 | 3.1, 3.4 at most | 98 KB |
| Now | 105 to 130 | 6.8 | about 4.7 | 123 KB |

The first shard always costs its full deltas and the new definitions, which is a quarter of these averages and 1/256 of a real one.

## Causes

| Cause | Change | Gain by itself |
|---|---|---|
| A busy server started 4 changes every 20 ms, with 4 in the log | One every 400 µs, in groups of 8 to 24, with 64 in the log | Nearly all of the time. The limit of 4 alone allowed 800 a second at a round trip of 5 ms. |
| A delta had a name and a fingerprint for each table | `CompactDelta`: 10 bytes a table | 921 to 403 KB for the four shards; no change in the router's CPU |
| The check and every batch fetched definitions that the router's view already had | `DescribeVersions`; equal shards are compared without building maps | The driver's control traffic fell from 19.8 to 12.7 MB, and its control loop from 1.9 to 1.5 s. With 5,000 distinct definitions the check would have moved an estimated 0.8 GB. |
| Every change hashed a path of the catalog, on servers and routers | Nodes are hashed when an update needs them | A router's control loop 1.18 to 1.00 s; a primary's loop 7.4 to 7.0 s, which is within the noise |
| Each two-replica read decoded every schema change in the log's tail again | The decoded changes pass from one tail to the next | 11% of a replica's loop in a profile at 300 queries/s |
| A slice of 64 KiB of log was 64 changes, or 13 ms | A slice also ends after 1 ms | Not resolved apart from the noise |

The last two together took the median read of other tables on the changing shard from 142 to 7 ms, though the first run also had a profiler attached.
Removing either alone gave 12 and 15 ms against 11, at a load average over 100.

## What remains

A change costs a cold primary about 250 µs and a replica 200 µs. The profile is flat: decoding 40%, the store's new layout 30%, the history 25%.
The changing shard's other tables therefore notice those three seconds: their read p99 was 20 ms, against 11 on the other shards and 3 before the migration.
That is the price of the rate: under 0.3.0 the median read on the changing shard rose by 15%, and now it triples, for a quarter of the time.
Each server also spends 3 to 5 s compiling this path, which on one machine delays all shards. 60 consumers added nothing visible to the primary's profile.

## Not built

- **Snapshots at batch boundaries** need no new message, since every shard passes through the same 20 catalogs and a router would know them by hash. But a
  router that has dropped one of them fetches 140 KB of leaves for it, ten times the deltas, and any bounded cache is overrun by a larger schema.
- **Front-coded names** instead of their hashes would cost 20 bytes a table with real names. Hashes need a fallback for two names with one hash, and
  unknown definitions need the same one.
- **Preparing the next batch** while one is applied would save an estimated 0.5 s a shard. It is sound only for batches on other tables.

## Wrong guesses

- A fixed pause of 2 ms after 8 changes gave 5.5 s a shard on a busy machine: a late timer lowered the rate. A late group now grows instead.
- Raising the number of changes in the log made reads on that shard far slower, through the tail. The old limit had hidden that cost.
