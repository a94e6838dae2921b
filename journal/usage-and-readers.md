# Evidence before a breaking change

**Problem.** Before a drop nobody could tell who still used a column, and a reader that had exited vanished from the page and
from the lag metric, although that is the reader that pruning will hit.

## Recording uses

The budget was 1% of a query: 320 ns of the 32 µs in `docs/performance.md`.

| Option | Verdict |
|---|---|
| A timestamp on the cached plan | Not built. Tables with equal definitions share plans, so it cannot name the table, and the cache evicts exactly the rare statements that matter. |
| A timestamp for each column | Not built. It is one lookup for each column of each query. |
| Sampling, or a filter of recent (statement, table, client) triples | Not built. Sampling misses the monthly job. With 5,000 tables and dozens of clients a triple seldom recurs within seconds, so the filter would mostly miss. |
| One entry for each table and set of columns | Chosen. The set is computed once for each cached shape and interned; the client once for each connection; the time is the one that the query already has for `NOW()`. A query costs a hash lookup, a short scan and a store. |

The first guess was "five cache misses, about 300 ns". It was wrong, and the budget is still missed with 5,000 tables. All figures
are from a shared 32-core machine at a load of 20 to 80, one run for each profile.

| Version | `UsageBenchmark 5000 50`, warm / cold | JFR CPU-time samples of a router, 5,000 tables, 7,500 queries/s |
|---|---|---|
| A linked list of sets for each table, updated in each query | 350 to 1,419 ns / 3,046 to 10,167 ns | Not measured |
| Arrays of sets, and batches of 256 uses | 266 to 646 ns / 1,286 to 2,039 ns | 76 of 2,850 (2.7%, 1.8 µs) |
| Tables found by a 64-bit hash, instead of a `HashMap` of names | Not measured | 37 of 2,982 (1.2%, 0.9 µs) |
| One pointer followed in each pass over the batch | Not measured | 34 of 2,051 (1.7%, 0.8 µs): no gain beyond the noise |

With one table and one client, the first two versions took 35 to 50 ns warm. The benchmark hid the largest cost: its names were the
map's own strings, while a router's are copies that `HashMap` must compare along collision chains. What remains is about seven
dependent misses for a rarely used table. The next step is one flat array, keyed by table and set together, with the client and
the time in the slot.

An ORM that updates only the dirty columns makes 2^n sets. Beyond 32, the oldest set is merged into per-column records, so
it loses no column's last use. Only the memory limit loses evidence, and then moves the start of the period that the report
calls known. The records are not persisted: a restart is reported as an unknown period.

## Remembering readers

A file on each server needs no log entry, but a reader talks to one replica, and would vanish again with that server. System
records are already replicated, checkpointed and budgeted, so the serving replica writes them through the primary, and no
format changed.

Two traps showed while designing it:

- A reader passes the entry that records its position, which would look like progress for ever. Progress is measured against the last
  entry with rows or DDL.
- On an idle shard, the entry for a reader's exit would age, move the prune floor past the reader, and refuse one that had
  missed nothing. Age now prunes only through the last entry with rows or DDL.

The server's own position for a reader is what it has *sent*, up to 16 MB ahead of the consumer. The credit message therefore
carries the polled index.

## History by time

Keeping the whole `SchemaHistory` for a year was rejected: pruning rebuilds it, and the publisher and the stream service rely
on its floor. A redo log needs a baseline of every table, which eviction must maintain. The timeline is an undo log instead.
Each pruned change keeps the versions that it replaced, the current schema is the baseline, eviction drops the head, and only
superseded definitions cost memory. A change adds one entry to a persistent tree. A lookup scans, off the event loop.

## Before and after, alternating

`benchmarks/rollout-load.sh` with 4 shards and 2 routers at 8,000 queries/s on an idle machine, 25 s a run. The first commit precedes aliases,
transactions across changes and this recording; other work, some of it on speed, also lies between the two.

| Commit | Read p99, ms | Write p99, ms | Routers' millicores |
|---|---|---|---|
| `f672a6f` | 2.7, 2.3, 2.5 | 5.5, 4.7, 4.6 | 912, 849, 830 |
| `f4350fc` | 2.2, 2.5, 2.4 | 4.7, 4.7, 4.5 | 771, 784, 834 |
