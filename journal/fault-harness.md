# Checking the promises from outside

Problem: the five promises must be checked on real processes, using only what clients, routers and readers can see. The harness was
written from the promises and the public interfaces, apart from the code that it checks. Figures are from one 32-core virtual
machine with a load average of 30 to 50 from other work.

## Design

- **One process records everything,** so one monotonic clock orders requests, views, acknowledgements and events.
- **Counters, not registers.** A general linearizability search is exponential, and a hot row has tens of thousands of operations.
  For a counter the question is a matching of increments to time windows, which a greedy pass decides exactly. A property test
  compares it with exhaustive search on 20,000 random histories. A transaction counts as an increment, and two that overwrite one
  revision are a lost update.
- **Structure is checked afterwards,** against the servers' final history. Right values under right names are not enough: an
  answer with the old columns, or with the rows of a table that was swapped out, is self-consistent.
- **Faults are planted by compiling a patched class** and putting it first on the nodes' class path. The product has no hooks.

## Can it fail?

Each row is one run of 60 to 100 s on servers or routers with one mechanism removed.

| Removed | First fault mix | After the change |
|---|---|---|
| The look-up of request ids | 12 violations: repeated writes | |
| The guard's check for a replaced table | **none** | 113 `WRONG_STRUCTURE` |
| Recovery after a start | **none** | 1,689: stale reads, lost inserts, a reader past the log's end |
| The term witness of primary reads | **none** | not addressed |

Three of four survived, although every checker had a passing planted-fault test. The checkers were right and the faults too mild:

- Routers prefer a current replica, so a delay of a few seconds on one replica almost never met a swap. Now one shard's replicas
  are always delayed. For the same reason the demo delays both replicas of a shard.
- An empty disk that votes loses nothing while the other two members are current. `EMPTY_DISK_WITHOUT_PRIMARY` first lets one
  replica fall behind. The run in the table injected only that fault.
- SIGSTOP does not stop a process's clock, so a woken primary probably steps down before it serves a read. This remains a blind
  spot of the harness; `ReadRoutingTest` and `QueryGuardTest` cover the deposed primary.

## Runs

| Commit | Run | Faults | Requests | Violations |
|---|---|---|---|---|
| 0605126 | 30 min, 12 kinds of fault, 2 at a time | 423 | 1.8 million | 0 |
| 57b9e20 | planned for 30 min, 17 kinds, 3 at a time | | | 2 `NO_PROGRESS`, the first after 8 min |
| 88c98bc, with the fix below | 24 min, 17 kinds, 3 at a time, 673 snapshots | 517 | 1.4 million | 0 |

In the second run, the harness started a server twice in quick succession. The launcher did not yet recognize the first process
and started another, which exited on the directory lock. The fault was never repaired, so the shard waited, as designed. The harness
no longer does that, and now ends at once when one of its activities fails.

## Time until writes resume

Two shards, 1,200 requests a second each, one fault at a time, for 3 minutes. No autocommit statement got an error.

| Loss of the primary | Count | Median | Worst | Target |
|---|---|---|---|---|
| SIGKILL | 13 | 0.12 s | 0.33 s | 1.5 s |
| SIGSTOP, for 0 to 6 s | 13 | 1.6 s | 2.2 s | 3 s |

A short pause ends before the election, which lowers the second median. The first 30-minute run had worse tails, 6.5 s and 3.7 s.
There, concurrent faults could use up the generator's connections (see [load-generator.md](load-generator.md)). In the third
run, with that fixed and three faults at a time, the worst were 0.22 s of 66 kills, 2.0 s of 41 pauses and 0.34 s of 24 SIGTERMs.

## Wrong turns

- On two contended cores the demo at 500 requests a second had a median latency of 2.7 s. Its rate is now 75 a core, up to 500, and
  `DemoTest` expects at least 100 answers instead of 1,000.
- For the same reason the bound for a blocked query was scaled by the latency away from schema changes. A review pointed out that a
  defect which slows everything would then excuse itself. The bound is a fixed 2 s again.
- The first kill-at-each-step test hung: it killed the next primary while the previous one was still recovering, which is the
  documented case in which a shard waits.
