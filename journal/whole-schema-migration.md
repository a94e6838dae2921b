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

After these changes a change cost a cold primary about 250 µs and a replica 200 µs. Under 0.3.0 the median read on the changing shard rose by 15%;
now it triples, for a quarter of the time.

## The p99 of the other queries

At the full size, time and bytes held, but the median router's read p99 was 1.3x and the driving router's 1.5x. The changing shard does not explain that: it has
0.4% of the queries, and the p99 without it was 21.5 against 21.8 ms on the driving router. **Part of the ratio was the method**, which compared the p99 of one minute
with that of twelve, on machines whose speed varies. In medians of one-second p99s, the median router went from 16.4 to about 18.5 ms, and the driving router had 15 before,
20 to 30 for three minutes in the middle, and 13 to 16 in the last five.

What one shard's step cost, on 4 or 8 shards with TLS and 2 routers, at a load average of 20 to 90. One run each; bytes are reliable, and latencies were useless.

| Who | CPU | Allocation | Notes |
|---|---|---|---|
| Each of three servers | **2.5 to 3.2 s of C2**, and 0.7 to 1.1 s of the event loop | 160 MB on the primary, 95 on a replica; 6 MB promoted | Three machines, with 24 servers, lose a core at any time |
| Every router | 0.2 s of the control loop; 0.03 s to look for drift | 41 + 6 MB | 80% rebuilds and hashes catalogs |
| Query loops | Not resolved apart from the noise | None | 30 stale-plan retries over all 40 routers; planning does not show in the profile |
| The driving router | 0.12 s more | 40 MB more | Once at the start: 1 s for the check and **7 s of C2** |
| A consumer | 0.07 s | 17 MB | 1 MB, uncompressed, from one replica to each of 60 |
| The generator | Its checks do not depend on the schema's version | | |

| Attempt | Change | Gain by itself |
|---|---|---|
| 1. Servers (ca87667c) | 16 changes in a second close the optimizer's gate, so the step runs C1's code | C2: 2.5 to 3.2 s a server, to 0.2 to 0.6 |
| | `DecodeCache`: an equal definition is decoded and hashed once | Allocation of a replica 94 to 61 MB, of a primary 163 to 109 (with fewer updates to hash). CPU not resolved. |
| | With eight readers, live batches end at the size that is still compressed | Not measured by itself |
| 2. Routers (6068204a) | An update follows every 128th change of a rollout, so all shards announce the same catalogs and a router builds them once. Others come every 100 ms instead of 25. | Control loop over four shards, the first included: 161 to 53 MB, and 45 to 27 ms of CPU a second |
| | Thousands of differing tables are compared less often | 8 to 3 ms of CPU a second |
| 3. The driving router (368ee4f8) | The gate also closes while a large script is parsed and checked | In the first 9 s: C2 7.0 to 0.04 s, and at most 1.3 more cores instead of 2.3. About 3 s of C2 follow later. |

On 15 machines with 64 shards and three routers, one run each, in windows of 38 s. The baseline's script ran on the driving router's machine, and that inflates its 334.

| Read p99, ms | Before | During |
|---|---|---|
| 5a9f9acf: the driving router; the others | 23; 19, 16 | 334, then 16 to 24; 11 to 27 |
| Attempts 1 and 2 | 14.5; 15.6, 14.6 | 12.5 to 21; 12 to 25 |

The machines' own variation, a factor of two between windows, is larger than the 20% in question.

**Attempt 2 first raised the bytes from 82 to 97 KB.** A query that finds its router behind renews the subscription, which repeats the changes in flight. The router had always
declined such a compact delta and then received eight in full, and those were now twice as large. It now accepts a delta that overlaps its view.

With all three attempts and that fix (fc3fb7f), the driving router had 19.5 before and 20.5 in the first window, then 13 to 17. The others had 20 before, 57 and 27 in the first window, then 12 to 27.
A server machine was lost during that run, and every shard still reported the rollout saved. The bytes were 95 KB, so the fix did not bring back the 82. This was the tables' third migration, and the rest was not traced.

**The measured limit** is thus the machines' noise for other shards, and the changing shard's own pauses below.

## What remains

- The changing shard's own queries: a read p99 of 41 ms against 18, and a write p99 of 140 to 200. The history that a step adds, and the layouts that it replaces, take most
  servers over `HeapLimiter`'s threshold, and the full collection pauses each for 100 to 200 ms. Deferring it would only move the pause.
- The driving router resolves each statement again for every shard. Reusing the previous shard's result needs a rule for defaults that depend on the time, and would save 3% of a core.

## Not built

- **Snapshots at batch boundaries** would need no deltas, but a router that has dropped one of those catalogs fetches 140 KB of leaves for it. Aligned deltas keep the saving in CPU without that risk.
- **One C2 thread on routers** spread the driving router's later compilation, to at most 0.6 s a second instead of 1.5, in one run. It would also slow a cold router.
- **Front-coded names** instead of their hashes would cost 20 bytes a table with real names. Hashes need a fallback for two names with one hash, and
  unknown definitions need the same one.
- **Preparing the next batch** while one is applied would save an estimated 0.5 s a shard. It is sound only for batches on other tables.

## Wrong guesses

- A fixed pause of 2 ms after 8 changes gave 5.5 s a shard on a busy machine: a late timer lowered the rate. A late group now grows instead.
- Raising the number of changes in the log made reads on that shard far slower, through the tail. The old limit had hidden that cost.
- The routers' query loops were the first suspect, through replanning and a cache that each new view clears. Neither shows in a profile.
