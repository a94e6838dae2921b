# Statistics of statements

**Problem.** A rename gave clients 3,000 errors while the page said "nothing is broken". No metric named a table or a statement, syntax errors, refusals and
MySQL's own errors were not counted, and nothing compared shards. The budget was 2% of a router's CPU, with 5,000 tables and unlimited shapes.

## Design

| Option | Verdict |
|---|---|
| Counters on the cached plan or shape | Not built. A stand-in's shape has no table, the caches evict the rare statements, and a refused statement has neither. |
| Counters for each shape on each shard | Not built: 25,000 shapes on 256 shards are 6 million histograms. |
| Counters for a rollout's tables, from its start | Not built. The first shard would have no past to be compared with. |
| Only a ring of raw samples, scanned for every report | Not built. It covers 35 s at 7,500 statements a second, so it loses the rare errors. |
| Each loop appends to a batch. One thread adds the batches to counters for each minute, and to such a ring for rollouts. | Chosen. A loop takes no lock and allocates nothing for a cached shape, and there is one copy of the counters. |

A statement is timed from its arrival to its reply, at the one place where every reply ends. That is what made every error count, on both backends.
A read of several shards also records each part, since a dropped secondary index hurts exactly those reads, and the whole read does not show on which shard.

Error messages are not stored, since they quote values. Nor is the text of a syntax error: after `'O'Brien secret'` the lexer takes the literal's content for names.

## Cost

One router, 16 packed stand-in shards, 5,000 tables, `bench run --rate 7500`, on 6 cores of a shared 32-core machine at a load of 45 to 140. The share is that of JFR's
CPU-time samples in the statistics' code, in windows of 32 to 45 s with 3,200 to 5,800 samples, so each is uncertain by about 0.25 points. The thread's time is the kernel's count.
The router took 56 to 90 µs a query. The versions did not alternate.

| Version, each with the earlier changes | Share | Aggregating thread, a query |
|---|---|---|
| First | 2.5%, 1.8% | 827, 974 ns |
| The loop hashes the table's name; batches of 4,096; a cache for `COMMIT`; periods share digests | 3.7% | 716 ns |
| A prepared statement keeps its hash; a batch's references are not cleared | 2.5% | 559 ns |
| Three passes that only prefetch (4c165921; removed) | 2.9%, 2.5% | 1,023, 541 ns |
| A sample's fields in two arrays instead of six | 2.1%, 2.2%, 1.9% | 561, 538, 579 ns |
| The sample is taken before the socket write instead of after it | 2.7%, 2.6%, 1.4% | 1,026, 962, 503 ns |
| That on MySQL: 2 shards, 500 tables, 2,000 queries/s, 205 µs each | 0.9% | 546 ns |

So stand-ins are at the budget, about 2.1% over the last six windows, and not shown to be under it. Wrong guesses:

- Hashing on the loop was to be free, since the name is used anyway. For a prepared statement it was the first access, and took the miss.
- Prefetch passes, which helped the usage records, gained nothing measurable here.
- The samples after the write were to be a sampling artefact of the system call. Moving the call changed nothing beyond the noise.

About 7% of the samples create an entry, since each minute starts empty. Longer periods, or one cache line for each shape, are the next steps.

| Reader, at the same load | Share | Aggregating thread, a query |
|---|---|---|
| An open page, summing all 30,000 shapes every 5 s | 10.1%, 10.3% | 5.0, 5.8 µs |
| Summing only each minute's highest | 6.6% | 2.2 µs |
| Also caching those of past minutes, every 10 s | 3.9% | 1.2 µs |
| A rollout, on the router that drives it; every sample's digest is read | 4.8% | 1.8 µs |
| The ring has a hash of each sample's table | 5.1%, 4.2% | 1.3, 1.0 µs |

These shares include the recording of their version.

On one of 40 routers under the full load on separate machines, with TLS, statistics were 32 of 3,006 profile samples, or 1.1%.
