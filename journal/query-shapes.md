# Query shapes and the plan cache

## Problem

A router has about 25 µs of CPU for a point select (an eighth of ShardingSphere-Proxy's 204 µs), and its
four system calls take most of that. The target deployment has 5,000 tables of a few hundred definitions, so a cache
keyed by statement text or by table name holds 5,000 entries for each statement, and a cache that is
flushed on a schema change is cold during every rollout. Bulk loaders send INSERTs of thousands of rows,
each of a different length.

The floor is one pass over the text: about 40 bytes, a dozen tokens, and two hash look-ups.

## Design

- `ShapeScanner` lifts the literals and the table name out of the UTF-8 bytes. The rest is the cache key,
  and is itself the text that the parser reads on a miss.
- Plans are cached by shape and definition. Nothing is ever invalidated.
- Rows of `VALUES` with the same shape appear once in the key. Signs, `NULL` and `DEFAULT` are lifted
  too, or real rows would rarely agree. The router evaluates the rows, so the plan does not depend on
  their number and they can be split among shards.
- Plans name columns by id. A lagging replica gets the same bytes under its older fingerprint, so there
  is no second planning path.
- A server keeps decoded plans in 512 direct-mapped slots, keyed by their bytes and the definition.

## Measurements

`QueryEngineBenchmark` (in the acceptance tests' sources), `-XX:+UseSerialGC -Xmn64m`: thread CPU time, the
median of five rounds, 5,000 tables of 300 definitions with 15 columns, routing for 256 shards. The
executor reads a `TreeMap` of 1,024 rows. The machine was busy, and equal code differed by up to 1.5 times
between runs, so only larger differences mean anything.

| Statement | Scan and shape look-up | Router in all, text | Router in all, prepared | Executor |
|---|---|---|---|---|
| Point select, 2 columns | 359 ns | 515 ns | 174 ns | 375 ns |
| Point select, `*` | 312 ns | 445 ns | 197 ns | 354 ns |
| Point update | 542 ns | 731 ns | 162 ns | 895 ns |
| Insert | 850 ns | 1,202 ns | 344 ns | 977 ns |
| Insert of 2,000 rows | | 722 µs | | 1,594 µs |

A text point select allocates about 500 bytes in the router and 1,100 in the executor.

Each part's own gain, measured by removing only that part:

| Without | Step | With | Without |
|---|---|---|---|
| The plan cache | Router, prepared point select | 174 ns | 938 ns |
| The plan cache | Router, prepared `SELECT *` | 197 ns | 2,340 ns |
| The shape cache and the plan cache | Router, text point select | 515 ns | 6,119 ns |
| The server's decoded plans | Executor, point select | 375 ns | 1,041 ns |
| The server's decoded plans | Executor, point update | 895 ns | 2,188 ns |
| Collapsing rows, for a row count not seen before | Router, 2,000-row insert | 730 µs | 4,761 µs |

The engine's share of a point select is under 1 µs on both sides together, beside 10 to 14 µs for one loopback
round trip. Removing the remaining allocations could gain a few percent at most, so it was not done.

## Wrong guesses

- Decoding a plan for every request was expected to cost 100 ns and need no cache. It costs 0.7 to 1.3 µs,
  because the key codecs and the index conditions are derived from it too.
- The first measurement of row collapsing showed no gain. The benchmark repeated one row count, and its
  uncollapsed shape was just under the 16 KiB limit, so it was cached. The gain is on misses, and in not
  holding one large entry for each row count.
- Lifting every literal does not work: the select list's text names the result columns, and `ORDER BY 2` and
  `NOW(3)` change the plan.
- The packet limit was assumed to bound the work. An `IN` list of seven million values fits in one packet and
  exhausted a 1 GB router. The scanner now stops at 500,000 values and 256 KiB of shape.

The scanner has a lexer of its own beside `SqlLexer`, which allocates a token and a string for each word. A
property test checks that the two agree on random fragments.
