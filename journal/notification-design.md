# The notification design

## Problem

A one-table rollout is 256 changes, each of which 40 routers must see: 10,240 notifications. The goal is at most 3 MB, or 293 B each.
A cold router must load 256 catalogs of 5,000 tables into 64 MB. The floor for one notification is the table name, a fingerprint
and a position, about 45 B.

All figures are from `bench notification` on one 32-core virtual machine, over loopback without TLS, with nodes packed into
processes. Unrelated processes kept its load average between 30 and 70, so **byte counts are reliable and latencies are upper bounds**.
Bytes are frames in both directions, without handshakes and TCP headers. Delays run from the intended time of a change until the
last router has the expected catalog hash.

## Deltas against resending everything

32 shards, 8 routers, 5,000 tables, one table rolled out in 3 s; three alternating runs.

| Design | Bytes | Definitions sent | Visible on all, p99 | Round-trip probe, p99 |
|---|---|---|---|---|
| One server (chosen) | 23,272 | 8 | 12, 21, 18 ms | 9, 7, 13 ms |
| All three servers | 61,672 | 8 | 194, 17, 24 ms | 154, 8, 13 ms |
| Resend everything | 599,900,000 | 1,280,008 | 17.6 s, 16.4 s, no result | 14.2 s, 14.1 s, no result |

The third resending run printed no result within its 120 s limit, so this is about the largest size at which that design runs here. Its
routers share a process and contend on the definition interner, which inflates its delays but not its bytes. At 256 shards and 40
routers it would send 24 GB. The probe is a request through a router's and a primary's event loop, not a SQL query.

Subscribing to all three servers costs 2.65 times the bytes and gained nothing measurable without faults. It should save up to one
heartbeat interval when a primary goes silent just after a commit; that case was not timed. It stays as `SubscriptionMode.ALL_SERVERS`.

## At size

| | 256 shards, 40 routers, 5,000 tables | 1,024 shards, 4 routers, 20,000 tables |
|---|---|---|
| Bytes per rollout | 797,000 to 839,000 (80 B per notification) | 330,000 (81 B) |
| Visible on all, p50 | 17, 8, 9 ms | 2.6, 2.2, 2.8 ms |
| Visible on all, p99 | 234, 41, 114 ms | 35, 27, 174 ms |
| Heartbeats per router | 10.8 KB/s | 46.2 KB/s |
| One router's cold start, JVM included, no AOT cache | 2.0 to 2.6 s, 361 KB | 4.8 s, 1.15 MB |
| One catalog with every table's definition | 2.3 MB | 9.4 MB |
| A router's whole live heap | 13.4 MB | 19.4 MB |
| All connections dropped at once | Current again in 2.8 s; only the one new definition sent | 6.5 s; the same |

The goal for visibility (p99 50 ms) was met in one run of three at 40 routers. Two earlier series with four publisher threads instead of sixteen had
p99 from 143 to 361 ms. Heartbeats dominate the CPU of a packed run: each costs about 30 µs to send and 50 µs to receive, so
160 routers on 1,024 shards would need about 40 cores for them alone. That size needs several machines and was not run here. Starting
39 routers at once took 8.2 s, with 13 routers and 192 servers to a process.

After every one of 256 shards had altered all 5,000 tables, one change each, a router's whole live heap was 11.8 MB. It had
received 59 MB, or 46 B per changed table, and 300 new definitions.

## Decisions

- **The router pulls.** One `Subscribe` buys one update. Pushing would save that 9 B request, but needs a queue and an overflow rule on
  the server, and a buffer on the router for deltas that arrive during a fetch. Pulling needs none, and coalesces by itself.
  `notification-under-load.md` later added a window of 16 deltas.
- **Catalogs are transferred as a Merkle trie.** The alternative was to ask for a difference from a catalog that the router holds.
  That works only if the server once had that catalog, which fails when the first shard loaded is the one that is ahead.
  Fetching nodes by hash works between any two catalogs, and makes manifests and definitions one mechanism.
- **Trie nodes are shared by hash.** Sharing whole catalogs by hash is not enough in the middle of a migration, when no two shards are
  at the same step.
- **Per-table indexes are bounded.** Log indexes differ between shards and cannot be shared. Exact ones would be 1.28 million entries,
  over 100 MB in persistent maps (estimated). A view keeps at most 64 and a floor for the rest.
- **Timeouts count ticks, not elapsed time.** A router that was paused would otherwise find all 768 servers silent and reconnect to all.

## Failures

- **A safeguard caused a storm.** To keep a stalled shard from blocking others, a shard stopped waiting for others' fetches
  after two had timed out. When 39 routers started against overloaded servers, every shard reached that point and fetched the catalog
  itself: 294 MB and 273,291 definitions in 24 s. Now only a delta of at most four tables may duplicate a request, and a larger fetch is
  taken over by one shard at a time: 14.4 MB and 11,739 definitions, which is exactly 301 per router. The simulator had not found this,
  because it checks results and not cost. The price is that a large change can wait 2 to 2.5 s for each stalled shard that needs the same objects.
- **"Has this shard had that definition" does not tell dropped from yet to arrive.** A table that is dropped everywhere and created again
  has the same fingerprint both times. The primary now reports how often the name was removed.

## Simulation

`TrackerSimulationTest` adds lost, duplicated and replayed notifications, broken connections and router restarts to the replication
simulator's faults, on one shard with two routers. 100,000 seeds pass: 1.03 billion steps and 3.5 million views,
in 23 CPU minutes. The planted faults are caught at seed 1 (announce before commit), seed 1 (accept an older view), seed 134 (confirm
without a read barrier) and seed 0 (no delta ever arrives).

The first long run failed at seed 45106 with "not visible after 10 s". The check was wrong: it counted from the last proposal, at 272 ms,
while the shard had no primary until 10,273 ms, saved the change then, and was judged 68 ms later. It now runs at every step and counts
from when a router falls behind a shard that has a primary, once the faults have stopped. The replication simulator changed between the two
long runs, so the second did not repeat that seed's schedule.
