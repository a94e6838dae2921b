# Timing each feature through its interface

All figures are from one 32-core machine at a load average of 27 to 50 from other work, so wall
times are noisy. Lists of three are three runs.

## DDL on `orders`

One statement made 10 sequential writes on shard 0 (counter, spec, state, queue entry, undo, running,
done, two to leave the queue, and the change itself), and its later cleanup about 12 more, since every
delete first conflicted to learn the version. With several records in one entry, it makes 4: create,
running, the change, done. Cleanup is one entry for 32 rollouts. The queue entry lists up to 16 tables,
so concurrent statements no longer read each other's specs.

| ms per `CREATE TABLE`, 4 shards, 240 tables, alternating | One client | Eight clients |
|---|---|---|
| Before (after a first run of 39.9 and 10.3) | 25.3, 19.5, 20.6 | 5.4, 4.3, 4.2 |
| After (the first run is cold) | 28.3, 15.5, 12.6 | 5.1, 2.6, 2.7 |

The two changes were not timed apart. What remains is 4 replicated writes of about 2.5 ms on this
machine and 3 reads. Dropping `running` would need the check to precede the queue, and answering
before `done` would make the next statement on the table wait for a poll. On 256 shards in 16
processes, a statement takes 155 ms. Thousands of tables belong in one `rollout start --file`.

## A 5,000-statement rollout

With the serial collector, the driving router's young pauses (up to 77 ms) hurt unchanged tables. The
plan was to keep only the statements' text. Routers moved to ZGC meanwhile, which removed the pauses,
and a parsed statement remembers the definition that it built, which saves that work on every later
shard; so they stay parsed. Three bounds were added instead, not timed apart: one migration resolves
at a time, a resolved change is kept only encoded, and the check has 20,000 table versions in flight.

- 64 shards x 5,000 tables in 8 processes, unpaced: the check takes 2.2 s and the rollout 77 s, with
  31 s of router CPU. At most 234 MB of the 1 GB heap was in use after a collection, with no
  allocation stall. 256 shards were not run; no more than 64 migrate at once.
- `benchmarks/unchanged-tables.sh`, 10 s runs, p99 in ms without and with the migration: reads 7.9
  and 5.0, 3.9 and 3.8, 6.1 and 5.9; writes 13.1 and 8.6, 6.0 and 6.9, 11.5 and 8.4. The machine's
  noise exceeds the effect. The worst p99.9 was 19.8 against 12.5 for reads, 30.7 against 18.9 for writes.

## Command start-up

`stream --until now` on one shard, JVM only:

| Change | Wall s | CPU s |
|---|---|---|
| None | 1.17, 1.23, 1.25 | 2.35 to 2.61 |
| Register only the named command | 0.85, 1.01, 1.01 | 1.69 to 2.03 |
| The same, and no JFR events in Netty | 1.09, 1.12, 1.07 | 2.01 to 2.08 (no gain above the noise) |
| The third row, and `Unsafe` allowed | 1.01, 0.99, 0.97 | 1.83 to 1.88 |
| The third row, and C1 only | 0.89, 0.92, 0.88 | 1.15 to 1.28 (short commands only, not `stream`) |
| The third row, and a class-data archive | 0.62, 0.65, 0.72 | 0.98 to 1.14 |
| The same with `AOTClassLinking` | 0.66, 0.74, 0.66 | 1.10 to 1.12 (rejected) |

An AOT cache or a dynamic archive is written when the JVM exits, which delays the first command and
never happens for a `stream` that is killed. A class list is written as classes load, so a background
process dumps the archive from it (4 s) and renames it into place.

| Through `bin/schemalog`, wall s | Before, 4 shards | After, 4 shards | 256 shards, 21 tables | 64 shards, 5,000 tables |
|---|---|---|---|---|
| `status` | 2.2 to 2.4 | 0.7 to 0.8 | 1.7 to 1.8 | 1.8 to 2.6 |
| `schema diff` | 1.4 to 1.6 | 0.7 to 0.8 | 1.6 to 1.7 | 1.7 to 2.9 |
| `history` | 1.4 to 1.5 | 0.5 to 0.6 | | 1.1 to 1.2 |
| `rollout list` | 1.4 to 1.5 | 0.7 to 0.8 | 0.7 | |
| `stream`, one shard | 2.1 to 2.4 | 0.8 to 1.1 | | |

## Surveys while every shard differs

During the unpaced rollout above, `status` took 8 to 10 s, and the status page runs the same survey.
The first guess was duplicate definitions, but `TableDefinition` already interns them. A profile put
most of the time in rebuilding each catalog's hash tree, only to confirm that the catalog had not
changed since the server reported it. Asking for the schema position again does the same. With 64
distinct catalogs of 5,000 tables and no archive: 4.0 to 5.3 s and 15 s of CPU before; 3.0 to 3.2 s
and 3.4 to 3.9 s of CPU after.

## Timed and left alone

| Median | 4 shards | 256 shards |
|---|---|---|
| Transaction: a locking read and 2 updates; 20 updates | 6 ms; 13 ms | 5 ms; 12 ms |
| `COUNT(*), SUM` over all shards, 2,560 rows | 2.3 ms | 12 ms |
| `ORDER BY ... LIMIT 10` over all shards | 3.1 ms | 17 ms |
| `IN` with 10 keys; 100 keys | 2.2 ms; 2.4 ms | 1.3 ms; 6.7 ms |
| The page's overview, uncached (0.5 s the first time) | | 48 ms |
| `cluster up`; `cluster down`, 48 servers a process, one run | | 7.8 s; 3.3 s |

Multi-shard reads cost about 50 µs a shard. A merge of a large result still runs unsliced on the
router's loop, and was not timed.
