# What the manual leaves to the code

The manual grew from 28,800 to 33,100 words during 0.4.0, mostly by timers, thresholds and message sequences that no user sets or sees.
Each change of a mechanism then needed a change of a page, and a newcomer could not tell a contract from a detail.

| Option | Outcome |
|---|---|
| Shorten the sentences | Rejected: the pages were already hard to read. |
| Delete what `--help`, a script's header or a class comment already says | Done, but it is a small part of the growth. |
| Keep what a user can observe or set, and move the rest | Done. The byte formats, 2,500 words that only a change of their module needs, are each module's `FORMAT.md`. |

The passages below were removed from the manual. They describe commit 5a9f9acf, and are not kept current.

## Catalogs and the history

Replacement: A change after which a table's earlier values are not to be read: create, drop, rename, truncate, or a type change that is no widening.

A catalog is a Merkle trie. A node with more than 32 tables has 16 children, chosen by four bits of
`name.hashCode() * 0x9E3779B9`, highest first. The shape depends on the content alone, so equal catalogs have the same
root hash. That is `catalog_hash` in `SHOW SHARD VERSIONS`.

A change is one log entry: the DDL text, a change id, a rollout id, and for each name the expected version and the
resolved result. Applying it has one of four outcomes.

| Outcome | When |
|---|---|
| Already saved | The change id is known. The ids of the last 1,024 pruned changes are still known. |
| Conflict | A table's version is not the expected one, even if its shape is. |
| No effect | Every table would stay as it is. No version is made. |
| Applied | Otherwise. All its tables change at one position. |

Rows are converted when they are read. Columns correspond by id, an added column gets the fill value frozen in the change,
and every type change in between is applied, with its rounding. A change needs a validation scan unless every old value keeps its bytes, as when a type widens or `ENUM` labels are added or reordered.

## Notification

A router connects to all three servers of each shard and subscribes to one, normally the primary. It makes 96 connection attempts at
a time, first to the shards whose primary it does not know.

All three send a `Heartbeat` every 2 s and on a change of role.

1. `Confirm`, at start and every 4 s, has the primary run a read barrier and return its schema index.
2. `Subscribe` from that index returns a `Snapshot`: a position and a catalog hash.
3. `Fetch` gets the trie nodes and definitions that no shard has supplied yet.
4. Each further `Subscribe` acknowledges an update. The server sends a `Delta` for each change, without waiting for that.

| Property | How |
|---|---|
| A view never goes back. | An update below the minimum index is ignored, and that index only grows. |
| A new router has every change saved before it started. | Its first minimum index is a linearizable read on the primary. A shard without a primary has no view yet; the others serve. |
| `connected` means at most 10 s stale. | It is 1 only while the primary is reachable and the view includes the index of a `Confirm` sent within the last 10 s. |
| A slow router costs a server nothing. | At most 16 deltas are unacknowledged. Changes made meanwhile are coalesced into the next. |
| A large migration sends few packets. | After a burst of 32 updates, a server sends one every 25 ms. |
| It sends ten bytes a table. | A delta of 16 or more altered tables has hashes of their names and prefixes of their fingerprints. A router that cannot expand it declines, and gets the next 8 in full. |
| A lost update heals. | A heartbeat that is ahead of the view renews the subscription. A server that does not deliver is avoided for 5 s. |
| A lagging server delays nothing. | A replica more than 1 s behind is asked only for a change that it already has. |
| Nothing is sent twice. | One shard at a time fetches a hash. After 2 s without a reply another shard takes over. |
| Views share memory. | All are built from one store of nodes, whatever order their changes came in. |
| A wrong delta is detected. | The result must have the announced hash. If not, the router logs an error and takes a snapshot. |

A server answers with a snapshot instead of a delta if the changes are pruned or amount to more than 512 table changes. A router
treats a server as unreachable when its connection closes or after 4 s of silence, and reconnects after 6 s of silence.

A view also gives, for each table, an index after which it was not changed and one after which it was not replaced. The query
guard uses them to choose replicas. They are exact for at least the 32 most recent tables and upper bounds for the rest, so
after many `CREATE`s a lagging replica may be passed over until it has applied them.

When a table or column is missing on one shard, the router asks that shard's primary how often the table name was removed, and for
the columns of its last 64 versions. That tells "dropped here" from "yet to arrive", also on a router that has just started. Without
evidence of a removal, as after pruning, the error is the retryable one. If the shard that has the table was pruned, its table id
must also be the one that was removed.

Schema formats has the encodings, and Benchmarking the benchmarks.

## The query guard

`QueryGuard` compares each request with the applied state, in the event that executes it.

| Condition, in order | Response | The router then |
|---|---|---|
| The server has not applied the table's last replacement that the router knows of | Server behind | Uses another server |
| The table changed or was dropped after the router's view, even to an equal shape | Router behind | Catches up and replans |
| The server lacks the table, or has another fingerprint, which it names | Server behind | Resends for that fingerprint if the columns read are the same, or uses another server |

## Writes and transactions on a server

- A write runs against the applied rows plus the writes that are logged but not committed, so writes
  to one row pipeline. It is acknowledged when applied. An error, or a write that changes nothing, is
  returned only after the writes that it saw have committed and a majority has confirmed the primary.
- Request ids are checked before the guard, so a retry of an applied write gets its original result.
  An attempt runs only in the term that it names and on its session's newest connection.
- A plain `SELECT` in a transaction reads a snapshot plus the transaction's own writes. The snapshot is
  taken once every logged write is applied, because a commit releases its locks when it is logged.

- Writes and `FOR UPDATE` read and lock the latest rows. Under `REPEATABLE READ` they also lock their
  condition, up to the last row of an `ORDER BY ... LIMIT`, in place of InnoDB's gap locks. A write that
  would take over half a millisecond to check against those conditions waits as if it matched.
- Besides the documented conflicts, a transaction is rolled back if another commits its unique value first.
- A transaction with over 4,096 rows and index entries takes effect as an overlay, and its rows are then
  stored in slices. Until they are, further writes to its tables wait.

## Pacing of schema changes

A change takes the same time however many versions the table has had. Each change of type adds a conversion to the
reading of older rows, so after 16 of them the rows are rewritten in the background.

This work runs in slices. A batch has at most 4 changes in the log at a time.

A server that has queries paces the work that no query waits for. It runs for 50 µs at a time and half of the
time, or a tenth while other threads preempt it. Garbage collections pause every query, so after one that it
has caused, it waits 200 times as long as that took. A batch applies 2,500 changes a second. `ddl_speed` divides
these waits, at the cost of the other tables' p99. Pacing lasts for 100 ms after each query, so about ten
queries a second sustain it. A build that a write waits for is not paced.

## A server's memory

- A write that needs the space of deleted or dropped rows waits until it is free. With a full history, a `TRUNCATE` that would change nothing is not logged.
- A quarter of the working memory is kept for statements that need under 64 KiB, and an autocommit `DELETE` has a
  reserve of its own.
- A checkpoint's snapshot is never aborted. If it retains too much, the server stops applying until it is written.

## Recovery after a start

A disk cannot show that it is old, so a server treats every start as if it were:

1. It asks **both** peers for their terms, adopts the highest, and does not vote in that term.
2. It copies the primary's log through the primary's last entry as of that start, and syncs it. If the
   primary has pruned entries that it lacks, it first downloads a checkpoint from either peer. It also
   does so, alongside the copy, if it is more than 262,144 entries behind.
3. It applies those entries and becomes a `replica`.

Until step 2 ends, its acknowledgements and votes count toward no majority. If that leaves no majority, as
after two or three servers restart together, the election must be unanimous. The winner then has the most
complete of all three logs.

Damage is found by any read, and by a scan of the log and the checkpoint after each start and then hourly.

| Damage | Repair |
|---|---|
| A record in the last log segment, found at start | The log is cut there, and the rest is copied again. |
| Any other record | Overwritten with a peer's copy. If neither peer has it, the log is cut there and the server recovers again. |
| The checkpoint | Written again from memory or, at start, downloaded from a peer. |
| The member file | Written again; step 1 restores the term. |
| A sparse index | Ignored; reads scan that one segment. |

## Failure detection and replication

Heartbeats go out at a quarter of `election_timeout`. A router whose statement has waited 100 ms tells the replicas, which then ping a
silent primary every thirtieth of the timeout, and give up after five pings. They allow up to 25 after a start, a late answer or a large write.

The primary sends each write to one replica at once, and to the other in batches at most 60 ms apart, or after the hedge delay without a
majority. On a slower network or disk, that delay rises to the 80th percentile of the commit latency, at most 60 ms. Read index rounds
that take longer than the setting overlap, and alternate between the replicas.

## Lineages

A lineage lists the names that a column has had, each with a generation. The first is the column's **origin**.
A name's generation is 0, unless a column that still exists was renamed from it; then it is higher than that column's.

| Change | Lineage |
|---|---|
| `ADD a` | Starts as `a`. |
| `RENAME COLUMN a TO b` | `b` is appended. Only the origin and the last eight names are kept. |
| A rename back to the previous name | The last name is removed, so the fingerprint is the earlier one. |
| `RENAME COLUMN a TO b, ADD a` | The new column starts as `a` of generation 1. |
| `DROP a, ADD a` in one statement; `rollout revert` of a drop | Kept, although the id and the values are new. |
| Any other change, `TRUNCATE`, `RENAME TABLE`, `CREATE TABLE ... LIKE` | Kept. |
| `RENAME COLUMN a TO a` | Starts again as `a`, without any alias. |

A rollout gives each column that all shards have without a conflict one lineage, and added columns the same ids. So a
completed rollout leaves no conflict between shards that agreed before it. A rename on `orders:N` first takes the highest
generation that the router's views have for that column, so it is a conflict even if the column was dropped and added again.

Their earlier names were not recorded, so the id that such a column had at the upgrade stands in for its origin. Shards that
ran the same DDL have the same ids and no conflict. Where the name or id of two or more such columns differs between two
shards, as after a reverted drop of two columns, a rename cannot be ruled out. They are in conflict until you run the statement above.

A column that such a release renamed on one shard, while another added its old name again, looks like a dropped one. Before `*`
omits an old column, a router therefore reads both shards' histories once, and refuses with 9001 if they show that rename.

## The notification benchmark

These need no running cluster. `bench history` measures the log, checkpoint and heap bytes for each changed table.

| `bench notification` with | Measures |
|---|---|
| `--shards 256 --routers 40`, optionally `--tls` | Cold start, heartbeats, time until all routers see a change, bytes, reconnection. |
| `--migrate 5000` | Also a change of that many tables on every shard, and a router's heap afterwards. |
| `--design all_servers`, `--design resend_everything` | The alternatives. Start the second at 32 shards and 8 routers. |
| `--cluster DIR --host HOST --start SECONDS` | One machine's share of a directory from `cluster init --hosts`. Run it on every host, with a start 40 s ahead; each of its seven steps takes `--step`. |

It packs real publishers, subscribers and sockets into processes, without logs or rows. Bytes are frames in both directions, without handshakes, TCP and TLS.
A probe stands in for queries: 100 round trips a second from each router process, through the router's and a primary's event loop.

## How servers feed readers

A reader's lag is the age, by the server's clock, of the oldest entry that the consumer has not polled. The reader reports it at least every
5 seconds. After 6 seconds without a report, as from a paused process, everything sent since the last counts as unpolled.

| Situation | Behaviour |
|---|---|
| Choice of server | The *stream replica*, which is the member before the primary (`c` while `a` leads), since routers prefer the other replica. If it is down, has an apply delay or lags by over 2 s: the other replica, for ten minutes at a time, or else the primary, for one. |
| Failure | The reader moves at once if the connection closes, after 3 s of silence, and after 15 s of a hung disk read. Each batch names the index before it, which the reader verifies. |
| Live | A batch for each reader within `stream_batch_delay` (350 ms), and at most one in that time unless 64 KB are pending. Readers are served in groups of eight or more, spread over the delay. Batches of 1 to 32 KB are compressed. |
| Catching up, snapshot | Slices of up to 128 KB on the background thread, which all readers together use for at most a quarter of the time. Slices are compressed while that leaves time to spare. |
| Stalled consumer | The reader holds `bufferBytes` (64 MB encoded) plus one batch per shard. The server queues nothing for it, and rereads the log later. A silent reader is dropped after an hour, or 2 minutes in a snapshot. |
| Batch over 256 KB | It reserves working memory until it is written. If there is none, readers take turns, and a snapshot restarts. |
| Interrupted snapshot | Completed shards resume; the others restart. |

## A reader's checkpoint

A shard's value is its last consumed position or, until it has one, `earliest`, `snapshot`, `interrupted-snapshot`, a UTC time or
`now/BOOT_ID/NANOS/TIME`. The last is a reading of the machine's monotonic clock. After a reboot or on another machine the reader uses
`TIME`, which is from the first shard that answered, or else `earliest`. `not_before` holds a start time that the log has not reached.

`checksums` identifies the entry at each position by its timestamp and content, because a restored cluster reuses terms and indexes.
Under `--exec` only the timestamp's half may be known. A version 1 checkpoint and a position given to `--from` have none until their first subscription, which checks the term and index.

`pending_changes` lists the rollout statements passed on some shards, as a hexadecimal bit mask. A damaged file is an error; it is
never treated as missing.

No start uses the reader's wall clock. For `now`, each primary subtracts the time that has elapsed since the start from its own
clock, so the servers' clocks must be synchronized with each other. A slow reply can only move the start earlier.

## Where large statements run

Large statements yield to the others:

| Work | Where it runs |
|---|---|
| Parsing, planning and encoding a statement of over 16 KiB | On the router's worker thread |
| Scans, sorts and the rows of a large write | In slices of about 100 µs, bounded by the bytes and expressions that they process |
| A statement with a row that takes over half a millisecond, or with over 64 KiB of values | On the server's worker thread, where such statements take turns |

## The status page's sources

| Part | Source | If that is down |
|---|---|---|
| Shards, servers, versions | The heartbeats and schema views that the router has anyway | The shard's version is unknown, and counts say how many shards they leave out |
| Rollouts | Shard 0, on each refresh | The last list is shown as outdated, with its age |
| Readers, routers | All of them, every 5 s; readers less often beyond 64 shards, every 20 s at 256 | The shards or routers are named |
| History | The selected shard's primary, or else a replica | Unknown |

All browsers of a router share these reads, and there are none while no page is open. The page shows one router's view: if that
router is cut off, it reports the servers as down.

## Positions of named readers

A server logs its readers' positions in one entry: within a second of a connection or an exit, once a minute while they
advance, and every ten minutes otherwise. After a crash, a position can therefore be up to a minute too early. A shard keeps
the 1,024 most recently seen names, and stores a filter of more than about 1 KB as all tables.

## The rollout driver

A rollout's state is a record in shard 0's log. The router that drives it rewrites the record twice
a second; when the record has not changed for 4 s, another router takes over in a new epoch. It
fences each shard against earlier epochs and reads from the shard's history which statements are
saved. Each statement has the same change id in every attempt, so none is applied twice. While
shard 0 has no primary, rollouts wait; queries do not depend on them.

## Schema timestamps

`/schema-timestamps`: Lines of `SHARD INDEX EPOCH_MILLIS`: when a router installed its last 16,384 views, or when a server, as the primary, saved its last 1,024 changes. Under `/schema-timestamps/acknowledged`: when it had every router's acknowledgement.

## The fault harness on packed servers

`bench faults --shards 6 --set servers_per_process=6` checks that layout. There a kill ends one server, whereas `KILL_PROCESS` and the pauses strike a whole process.

## Threads

| Process | Threads |
|---|---|
| Server | One event loop for sockets, Raft and rows; one that syncs the log; one for checkpoints and historical reads; one for statements that are too slow for the loop. The last three end after a minute without work. Following MySQL adds threads that read it. |
| Packed process | A few event loops, each with its own servers; the other three threads for each server; and one for each while it starts or stops. |
| Router | Query loops, each with its own client and server connections; one control loop for the tracker and HTTP; one thread that parses long statements, and merges and encodes large results; three for metadata, two of which drive the `information_schema` processes, started on demand; virtual threads for rollouts; a few for the status page, started on demand. |
| Any node | One thread that rereads the cluster file, and one for each host name that is being resolved. While the resolver fails or is slow, a name keeps its last address. |
| Stream reader | One event loop that receives, beside the application's thread that polls. |

## The shares of a server's memory

Each server accounts for its own `server_heap`, so servers in one process do not affect each other. Limits says what each share holds, and what
happens when it is full.

| Share | For | Metric |
|---|---|---|
| 1/2 | Stored data | `schemalog_server_stored_bytes` |
| 3/16 | Working memory, including large stream batches | `schemalog_server_working_bytes` |
| 1/16, and what the rows leave free | Snapshots | `schemalog_server_snapshot_bytes` |

The last quarter is for the log and caches. The process gets 16 MB more for itself.

## Checks during every load

Each value is a function of its table, key and column name. Each update adds 1 to the row's `revision`.

| Fault | Detected by |
|---|---|
| Value under a wrong name, or row of a wrong table | Recomputing every value of every answer and of both images of every event. |
| Stale primary read | A revision below one that the same process had read or written before it sent the request. |
| Lost or repeated write | Each table's `SUM(revision)` and `COUNT(*)`, before and after, against all generators' acknowledged and unknown writes. |
| Lost, repeated or reordered event | Positions must increase, and an update must continue the row's previous event (for rows in a cache of 131,072). |
| View that moves backward | The polled schema positions. |

## Removed for 0.5.0

These passages describe release 0.5.0.

### From `docs/reads.md`

The second and third rows apply to reads by key. The hedge delay converges to the 96th percentile of the responses, between 1 and 250 ms.
Each read adds a tenth of a token to its query thread's budget, up to 100. A hedge takes a token. If it answers first, the
replica that it bypassed is the last choice for 1 s. A router whose own loop lags, or whose reads on other shards are late too, does not hedge.
`schemalog_router_retries_total{reason}` counts these requests. Reads in transactions and locking reads are sent once.

A primary that has not yet applied every committed entry also uses the read index, since a replica may already have served those entries.

A router waits between polls of its sockets if eight events would then share a wake-up, which needs a high load and a slow network. The interval is a tenth of
the median latency of its reads by key, and at most 5 ms.

Routers and packed servers also wait between polls while their machine is short of CPU time. The interval grows from 0 to 0.7 ms as the process's cores go from 50% to 75% busy,
provided that the loop itself is over 35% to 60% busy. It saves up to a third of their CPU time, and adds about 2.5 intervals to a read.
`router_poll_batching: never` turns both kinds of waiting off, on servers too.

In a packed cluster, writes, statements for MySQL and replication join those datagrams too, if a message has at most about 1,300 bytes. They still arrive once and in order.
A message that is not acknowledged within 40 to 60 ms is repeated over TCP, and its connection then uses TCP for 1 s. So does a connection with over 32 unacknowledged
messages, or one whose loop has 128 KB unacknowledged to the same peer. `datagrams: never` turns all of this off.

### From `docs/history-and-notification.md`

Before a router reports a missing table or column, or answers `SHOW`, every primary confirms its view. The cost does not grow with the number of such statements:

| Statements of one query thread | What they share |
|---|---|
| All that wait at one time | The next round of requests to the primaries. While statements wait, rounds are 0.4 ms apart for each shard: 0.1 s with 256. |
| Those that use a table or column name which only some shards still have | A round for each table, four at a time. A statement that waits 1 s for its round gets 9001 instead of 1146 or 1054. |

### From `docs/server.md`

- A write is acknowledged when it is committed and applied. An error, or a write that changes nothing, is returned only after the writes
  that it saw have committed and a majority has confirmed the primary. The `COMMIT` of a transaction that only locked rows needs that confirmation too.
- A commit releases its locks when it is logged. The next owner's write is answered at once if the committed rows give the same result; otherwise it waits for
  that commit. So do the transaction's later statements on the table, if it has written a row of that commit.
- Each write has a request id, so a retry of an applied write gets its original result.
- While a logged write is uncommitted past its deadline, reads of its tables on the primary wait.
- Under `REPEATABLE READ`, writes and `FOR UPDATE` lock their condition in place of InnoDB's gap locks. A write that would take
  over half a millisecond to check against those conditions waits as if it matched.
- While the rows of a transaction with over 4,096 rows and index entries are being stored, further writes to its tables wait.
