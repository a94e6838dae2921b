# The router's backend for MySQL

## Problem

A request held one table, one fingerprint and a stand-in's plan, and its reply was one array of rows. Retries relied on the deduplication in the Raft log,
and every call went to the Raft leader. None of that holds for MySQL.

## The seam

`Execute` lists a version for each table and carries two opaque arrays. `QueryService` in `agent` does admission, pings, flow control and metrics for any `StatementExecutor`.
In the router, `AdmittedStatement` and `ShardCall` are shared; `ForwardedStatement` and `ForwardedCall` add what differs.

- **One call class for both backends** was rejected. The stand-in's hedges, relays and request ids are all about the Raft leader, and would have been switched off one by one.
- **A mistake in the port.** The stand-in's session kept a method `close()`, which had closed the connection and now only ended the session. One existing test caught one of its two callers.
  The other had no test, and has one now.

CPU for each query, in microseconds, on stand-ins before and after the port: one shard, 6,000 queries/s, four cores of a machine at load 20 to 50, alternating.

| | Router | Servers |
|---|---|---|
| 0.4.1 | 81, 78, 110 | 180, 179, 120 |
| Ported | 75, 84, 80 | 113, 118, 120 |

The noise exceeds any difference, so this only excludes a large slowdown.

## Replies

| Option | Verdict |
|---|---|
| Decode rows in the executor, and encode them in the router | Two conversions for each value, and each type is a chance to differ from MySQL. |
| The executor formats the bytes for the client | It would need the client's capabilities, sequence id and session flags. The router needs the last packet anyway. |
| **Raw packets; the router rewrites one byte of each header** | Chosen. The last packet is always in the last chunk, so no row's first byte is inspected, and a row that begins with 0xFE is no special case. |

Flow control is by credit for each request, 128 KiB at first, returned when the client's socket has taken a chunk. Pausing the shared connection would have let one slow client stall a shard.

## Planning on a definition that is not saved

The executor's refusal carries `SHOW CREATE TABLE`, which has no lineage. After a swap of two names, routing by it misplaces rows.

- **Accept it if the sharding column's indexes still name that column,** since indexes follow a rename. This was built, and would keep a sharded table available while replicas execute a long `ALTER`.
  It was removed: one statement can swap the names and rebuild the index, so it is a guess.
- **Chosen:** use it only where no column chooses the shard. Otherwise wait for the view, and give 9001 after `query_timeout`. The cost is that window; publishing pending versions with their lineage would close it.

A view cannot deny that a table exists either, since it trails MySQL. The router asks the executor before it gives 1146.

## Session state

- Interpreting `SET` in the router, as for stand-ins, would predict MySQL. Instead MySQL evaluates the expressions, and the router reads the values back under the new settings. That validates them, and gives one spelling, so equal sessions share a pool.
- `sql_mode` is always sent, even the default. A server with another global mode could otherwise find other tables in a text than the router did.
- The insert id of a reply is not `LAST_INSERT_ID()`: it also reports a value that the statement gave. The router keeps it only if the statement left every key to MySQL, and refuses otherwise.
- A transaction's shard is unknown at `SAVEPOINT`. The router keeps the names and creates one savepoint before the next write, so a savepoint around reads costs no round trip.

## Stopping a server

A server that simply closed would give each write in progress 9005. It first refuses new statements as `Unavailable`. That alone is not enough: routers would keep
trying it first, and a write in transit at the close is as unknown as one that ran. So a router also avoids an executor for 5 s after that answer.

## Speed so far

Commit 7727232f is the baseline of this path: the first on which real drivers read and write through the guard.

Not tuned. With sysbench's point selects on four cores of a machine at load 60, a router used 81 to 84 µs of CPU for a prepared query and 99 to 158 for a text one.
Parsing and binding were 50 of 112 Java samples of the latter, since only prepared statements keep their analysis. A cache by text without literals is the next step.

## Deadlines

`query_timeout` ends a stand-in's statement. Applied to MySQL, it would turn each lock wait beyond it into 9005. It now limits only the wait for an executor and that executor's silence.
