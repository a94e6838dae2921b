# Collations from frozen weight tables

## The problem

The only comparable collation was `utf8mb4_0900_bin`. A table created with `DEFAULT CHARSET=utf8mb4` did not find
`Ann@x.io` as `ann@x.io` and accepted both as keys, where MySQL finds one row and answers 1062. A table from a dump, which
names its collation, was created and then refused every string comparison. A row's shard is a hash of its key, so
whatever defines equality also defines where rows are stored, for good.

## Where the weights come from

| Option | Result |
|---|---|
| ICU4J 78.3, root locale, primary strength | Of the 1,112,063 adjacent pairs of code points in MySQL's `utf8mb4_0900_ai_ci` order, 277 differ in equality and 1,522 more in order. It follows the current Unicode version, so an upgrade would move rows. It has nothing like `general_ci`. The jar is 15 MB, first use took 151 ms, and a key for a UUID 590 to 850 ns. |
| Unicode's `allkeys.txt` 9.0.0 and 4.0.0 | Not built. It needs MySQL's departures written out by hand (no contractions, expansions cut at 8 weights, one weight for all supplementary characters in `unicode_ci`), and covers neither `general_ci` nor latin1. |
| Record `WEIGHT_STRING` for every code point, in runs | Chosen. One reader for five tables: 130, 63, 9, 2 and 1 KB. First use took 30 ms. |

A table for each code point is enough only if MySQL has no contractions. I expected it to have the default table's. It
has none: for all 939 contractions in the `allkeys.txt` that Perl 5.36 ships, the weight string of the sequence equals
those of its characters joined, in both UCA collations.

`LIKE` cannot use the weights. Two emoji are equal in `unicode_ci` and yet do not match, while in `general_ci` they do. The
generator therefore asks `LIKE` itself within each group of equal weights, and stores a second map.

Timings are from a loop of 2 million calls, five rounds, on a 32-core machine with a load average of 33, so they are rough.

## Keys

Two bytes for each weight would double every ASCII key. Instead the weight of an ASCII character has a one-byte code, and
any other weight is the code of its gap plus the weight. A UUID's key took 79 to 139 ns, against 63 to 157 ns for the
plain bytes. Keys are not stored on disk: a server rebuilds them from the rows.

`PAD SPACE` cannot just drop trailing spaces, because `'a\t'` sorts before `'a'`. The terminator has the space's code, and
an inner space has the code below or above it, by the first weight after the spaces.

A prefix index cannot cut characters, because `ß` equals `ss`. MySQL does, and with `KEY (p(1))` finds no `ß` for
`p = 'ss'`, which its own table scan finds. A non-unique prefix here cuts weights. A unique one cuts characters, since that
defines MySQL's duplicates, and is not used for searching.

One character, U+FDFA, has a key of 24 bytes. A constant or a `DISTINCT` value of 9 MB would have become 72 MB before any
limit saw it, so those sizes are bounded first, and a shard key covers at most 4,096 weights.

## Shards

Old tables hash the bytes, so `Ann` and `ann` are on different shards there and must be on one in a new table. No hash can
keep every key with its old shard. The shard key maps the weight of an ASCII character back to its lower case, which keeps
lower-case ASCII keys together in all collations. It took 173 to 257 ns for a UUID after warm-up, against 120 to 163 ns.

One hash for all case-insensitive collations would have let a sharding column change between them. But `ß` is `s` in
`general_ci` and `ss` in the others, so it would have to equate `s` with `ss`. That change is refused instead.

## What the tests found

- A change of collation keeps every row's bytes, so it counted as unable to fail and skipped the validation of all shards.
  An empty shard saved it while another answered 1062. `RowConverter` now treats it as a conversion.
- MySQL's `SELECT DISTINCT` keeps `''` and U+0301 U+00A0 apart in `unicode_ci`, although its `=` takes them for equal.
  `COUNT(DISTINCT)` agreed with `=` on a `CHAR` column, but was no reference either: on `TEXT` it counted one more.
  Its `LIKE 'a%'` on an index misses a row that its scan finds. The differential test uses
  `STRCMP` and scans.

From reading: `UPDATE ... SET name = 'Ann'` on the key `ann` keeps the stored key, and would have been logged as an update.
A consumer that identifies rows by exact values would keep both, so it is a delete and an insert.
