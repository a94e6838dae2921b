# Safety review

An independent reading of the write path, the router's retries, replication, storage, the transport, the tracker and
the stream sessions, looking for wrong answers, lost or doubled writes, stale reads, forks and permanent stalls. Each
defect below has a test that failed before its fix.

## Defects

| Defect | Effect | Fix | Test |
|---|---|---|---|
| `setReading(false)` did nothing. Netty's `ByteToMessageDecoder` requests another read whenever `decode` has emitted no message, and ours delivers frames directly. | No service had backpressure. Every earlier test used a fake connection. | Override `channelReadComplete`. | `BackpressureTest`, with and without TLS |
| A router kept its query connection to a replaced server's old address. The kernel of a paused process answers keepalives. | The shard stalled for that router once the replacement was primary. | `AddressMonitor` closes connections whose address has changed in the cluster file. | `NewAddressTest` |
| After a failed `fsync`, Linux keeps the pages cached but clean. The restarted server read those records, synced successfully and acknowledged them. | An entry counted as durable without being on disk. The simulated disk kept such pages dirty, so no seed could show it. | Rewrite the last segment, at most about 16 MiB, when the log opens. | `SegmentLogTest`, on a simulated disk |
| `BEGIN`, a write, then DDL that failed as retryable. The DDL had committed the transaction. | 40001 promises a rollback, so a client's retry doubled the write. | Error 9007, which says that the transaction was committed. | `ImplicitCommitTest` |
| `SELECT *` took a rename between unequal column ids for a drop and an add, if it was pruned or the old name was reused. | A column was silently omitted. | Omit only on evidence; see below. | `ShardsDifferTest` |
| A multi-shard write that failed everywhere reported its first error, even if another shard had rolled back its branch. | The transaction continued, and its commit was partial. | Prefer the retryable error. | `WriteGathererTest` |
| A long scan that failed ran again under a read index with its old step count, and released its slot twice. | The limit on concurrent long scans, and so on result memory, rose with each failure. | Reset the count. | `WritePathTest` |
| A server ordered a router's connections by the end of their handshakes. | If the network delayed the last handshake packet of a lost connection past its successor's, a write on it could run after its retry was refused. | Order them by the start of the handshake, which precedes anything that the router sends. | `TransportTest` checks the order of the steps; the delay itself is not reproduced |

### Renames

The check looked for a rename in the history and omitted the column if it found none. Now it omits a column only if the
other shard has dropped that name, or the retained history covers the life of the columns in question.

The strictest rule, to refuse unless both columns' whole lives are retained, was rejected: after one reverted drop, ids
differ for good, and every later `ADD` would be refused during its rollout. So one case remains open. With unequal ids
for `y`, one shard runs `DROP y, RENAME x TO y` and is pruned past that, while another still retains the earlier `ADD x`.
That takes a manual `prune` or the size limit; pruning by age removes the older event first. It is closed in
[former-column-names.md](former-column-names.md).

## Suspicions that were wrong

These were settled by reading the code, not by new tests.

| Suspicion | Why it does not happen |
|---|---|
| A retry is told "no effect" although a deposed primary's entry commits later. | A primary answers only after its own no-op has committed, and the id is looked up before the guard. |
| `Overloaded` or `ServerBehind` turns an unknown outcome into 40001. | The ticket keeps the unknown term for exactly those responses. |
| A shared witness probe predates a read. | Reads join only a probe that is unsent. |
| A deposed primary's error is accepted on a witness's word. | The server repeats any failing read under a read index. |
| A transaction commits rows that a validation has not seen. | Its commit waits at the table's gate, and applying the change aborts it before the gate opens. |
| Two threads sync one segment, and the error reaches only one. | Either one stops the member before the durable index moves. |
| A batch is lost or repeated when a reader changes server. | Only delivery moves the cursor, and each batch names its predecessor. |

The MySQL packets (greeting, EOF and OK forms, NULL bitmaps, temporal values, long data) were read against knowledge of the
protocol, not against each driver's source, and showed no mismatch. MVStore is no longer used; see
[row-store.md](row-store.md).

Two defects that this review left open, an unsynced parent directory and a repair whose sync fails, are fixed in
[documentation-audit.md](documentation-audit.md).

## Changed fault tests

| Commit | Change | Verdict |
|---|---|---|
| c0e0d80 | The tracker simulation times visibility from when a router falls behind, not from the last proposal. | The old check was wrong, since the promise starts when a change is saved. The new one runs at every step and has a planted fault, but it restarted its deadline whenever there was no primary. That exemption is now removed; seeds 0 to 5,999 and 44,000 to 46,999 pass. |
| 3e94c30 | The 2 s bound on blocked queries grew with the run's own p99. | Not as strict: a defect could raise its own bound. 02a7386 restores it. The same commit lowered the demo's rate on small machines, and `DemoTest`'s minimum of checked answers from 1,000 to 100. The minimum is restored; the rate stands. |
| 09cbc17 | The kill test waits for the restarted server before the next kill. | Accepted. A restart while another server is down waits by design, which `AvailabilityTest` checks. |
| ce70807 | A planted fault may first stall some seeds. | Accepted. It must still violate a safety invariant. |
| 6a97476 | The default seed count went from 3,000 to 2,000. | Accepted. The same commit fixed the defect that a seed had found, and added replayed messages. |
| 43d1b80, 281577c, 28397a6, 76d7846, 57b9e20, 96fab1c | Refactoring and added cases. | No check is weaker. |

Lost, repeated and stale notifications are covered by `NotificationFaultTest` and `FailoverTest`, an isolated primary by
`IsolatedPrimaryTest`, an interrupted change and the table limit by `ServerScenarioTest`, and damaged records by `DiskFaultTest`. Replacement at a new address and a slow subscriber
(`PublisherSessionTest`) had no test before.

## The performance changes after 0.1.0

A second review, by someone who wrote none of them, read the product changes from dfb1256 to 0756e0e. It found no wrong answer and no
data loss.

| Finding | Evidence | Outcome |
|---|---|---|
| Only elliptic-curve node keys loaded (4e3f8e8). | A cluster with an RSA `node.key` served on 0.1.0, and did not start after the upgrade. | Fixed in ea686f0; `NodeKeyTest`. |
| A stream's row snapshot was never closed, which suspended array reuse until it was collected. | Known; see [server-memory.md](server-memory.md). | Closed after its last row in 0756e0e. The gain was not measured. An abandoned one still ends by collection, since a background read may outlive its session. |
| A 0.1.0 server exits when it downloads a checkpoint with former column names. | Rename, prune on upgraded peers, then start an empty 0.1.0 replica. Restarted from the new release, it recovers. | In the changelog. There is no downgrade. |
| The new `rollout start` reports `connection closed` on a 0.1.0 router. | Run. | In the changelog. |
| DDL pacing is a step, not proportional to the load. | `ADD INDEX` on 300,000 rows took 0.6 s at 0 and 1 queries/s, 1.2 s at 5, and 18 to 19 s at 20 and 200; one or two runs each. | Open, and documented. Scaling the pause with the query rate would remove it. |
| No document gave the upgrade procedure. | | Added to the operations manual, with a script that 0.3.0 removed: its node protocol differs, so it is upgraded by a full stop. |

### Suspicions that were wrong

| Suspicion | Why it does not happen |
|---|---|
| A reused array is still held by a result, a batch or a transaction. | Rows leave the store as copies. A sliced statement takes its own snapshot, so aborting its transaction does not expire its view. |
| An overlapping round confirms a read that arrived after it was sent. | A read always asks for the round after the last one sent. |
| A hedged replica read returns rows of an earlier plan. | Replanning ends the attempt, and a hedge counts only while its attempt is unanswered. |
| Two different statements join one validation. | Change ids outside a rollout have a random prefix. |
| The k-way merge trusts shards that sort differently. | Differing label orders are refused, and so is a sort under any collation but the binary one. |
| The router skips a validation that a lossy conversion of a unique key needs. | Every conversion that changes an encoding counts as one that can fail. |
| A new primary holds writes for the whole paced index build. | A waiting write ends the pacing: the first write after a promotion took 0.6 s, where the paced build takes 18 s. |
| `auto` defaults make `cluster.yaml` unreadable for 0.1.0 consumers. | Defaults are written as comments. |

### Runs

All on one machine, so without partitions or power loss. None had a violation.

| Run | Checked |
|---|---|
| Three rolling upgrades of 2 shards under 0.1.0's fault harness, whose readers and rollout client are those of 0.1.0: servers first, routers first with TLS, and read index with TLS | 363,000 answers, 843,000 events. The only failed requests, 15 to 29 a run, were writes with an unknown outcome. |
| Four runs of `bench faults` on 2 shards, 17 minutes and 179 faults, in both read modes; the last on 0756e0e | 1.02 million answers, 2.2 million events |
| Data written, renamed and pruned by 0.1.0, then read by both releases' commands from new nodes | Equal snapshots of 40,000 rows, and equal history. In a second cluster, equal events from the log, with and without a filter. |
| Transfers between accounts beside multi-shard scans, repeated reads in transactions, index builds, primary key changes and snapshot readers of both releases | Constant sums and intact rows over 46,000 transfers and 3,300 scans |
| A 5,000-table migration under load, with the primary killed, then paused and resumed | 5,000 saved statements, and three equal histories |

### Changed tests

No checker changed, and no check is weaker. `OrderedMapTest` compares values by content instead of identity, and makes them random
to keep them distinct. `SchemaSubscriberTest` waits one update interval between changes, so that each is still a delta of its own.
`ReadRoutingTest` expects a hedge for one silent witness, and the former fallback for two. `bench notification` warns of a late step
instead of exiting, and the step's times include the delay.

## The failover, notification and stream changes of 0.4.0

A second reading, of 5a9f9acf to 0cbfe36d. It found no wrong answer and no lost event, and one stall.

**A recovering member could cancel every election.** Since f4daf3ce, a member campaigns at once when a pre-vote shows a shorter log, and the sender yields to it.
A recovering member needs all three votes. If it had the longest log, could not hear the third member, and was nearer to the candidate than that one, its request
overtook the grant each time: 19 election timeouts without a primary in the first seed of `ElectionTest`. It now waits for a fast attempt, as before.
The random simulation could not find this, since it requires progress only after the faults end, and all its links have one latency.

**Two-replica reads need no term.** An entry that was committed before the read is on two members, and so on one of the two that answer, unless one of these has been replaced
or has lost its disk. The other fences a replaced member before the replacement's first acknowledgement, so their memberships differ; a member that restarts declines until it has recovered.
No truncation removes that entry, so it is applied or in the tail. A deposed primary is just a member here, and a new one serves only after applying all that its predecessors did.
A router of 0.3.0 only compares the two numbers, so a mixed pair never matches, and the read waits for a primary.

| Check | Result |
|---|---|
| `SimulationTest`'s runs, seeds 1,000,000 to 1,099,999 | No violation in 7.0 million two-replica reads, 233,000 of them across two terms. |
| `MigrationFaultTest`, 400 seeds | Every view was a saved catalog. It fails if a view forgets a replaced table. |
| The servers' warm-up, 3,000 times in a heap of 48 MB | No failure, and no thread left. |
| Two shards upgraded node by node under 0.3.0's load, rollouts and nine consumers, with the primaries paused for 3 s in four of the mixed states | 309,396 answers and 277,599 row events checked; no violation and no failed request. |

A reader's poll pacing counts the messages of all shards of a loop together, so one shard that catches up among many live ones may stay paced, at about one receive window for each poll. This was not measured.
