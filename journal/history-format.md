# The history format

## Problem

A shard has 5,000 tables and must answer "what was this table at index N" for a day of log. The goal is at most 2 KB per changed
table, and the cost of a change must not depend on the number of tables. Checkpoints and stream readers run on another thread
than the one that applies changes.

## Options

| Option | Cost per change | Outcome |
|---|---|---|
| A whole catalog per change | 2.3 MB at 5,000 tables (the measured encoding of one catalog) | Not built. |
| DDL text alone, replayed | About 60 B | Not built: servers and readers would need a SQL parser, and a lookup would replay from the start. |
| Resolved definitions for the names touched | Below | Chosen. |
| Differences between definitions | Perhaps 100 B | Not built: the chosen form is already under the target, and an entry would no longer be readable alone. |

`bench history`, 20,000 one-table changes, 15 columns, 300 shapes, change ids of 32 characters. "By shape" gives tables of one
shape the same new definition; "all new" gives each change its own. The byte counts are exact and the heap is measured after
full collections. Times come from a 32-core machine at a load average of 33, and varied from 7 to 36 µs between runs.

| Tables | Definitions | Log entry | Checkpoint | Heap | Apply | Heap of the initial history |
|---|---|---|---|---|---|---|
| 50 | all new | 615 B | 621 B | 1,269 B | 11 µs | 0.4 MB |
| 5,000 | by shape | 612 B | 183 B | 595 B | 25 µs | 6.2 MB |
| 5,000 | all new | 619 B | 625 B | 1,329 B | 34 µs | 6.2 MB |
| 20,000 | all new | 620 B | 628 B | 1,466 B | 24 µs | 23.0 MB |

Each form is under 2 KB. Log entry plus checkpoint is 1.2 KB of disk at worst. The log entry excludes the log's own record header.
The initial history keeps the text of every `CREATE TABLE` until it is pruned.

## Decisions

- **The history is immutable.** Applying a change returns a new one, so a checkpoint or a reader takes a snapshot by copying a
  reference. A locked, mutable map would have put the checkpoint thread on the event loop's path.
- **The catalog is a Merkle trie, not a hash map with an XOR of entry hashes.** The XOR was the first plan, and updates in
  constant time. It says that two catalogs differ but not where, and two persistent maps that reach the same content by different
  routes share nothing. The trie costs three or four SHA-256 digests per change and gives both; see notification-design.md.
- **Columns are interned as well as definitions,** so a new version of a 15-column table allocates one column.
- **A row field carries its length, and `ENUM` and `SET` are stored as labels.** That costs a byte per field and the label's length.
  In return projection copies bytes without types, and widening an integer or reordering labels is the identity conversion.

## Wrong guesses

- **`ALTER` converts a value as `INSERT` would.** Recording MySQL 8.4 for 136 values in 30 target types (4,080 cases) gave 175
  differences from the first version. The dangerous ones stored another value without an error: `'7'` in a `VARCHAR` altered to `BIT`
  is 7, where `INSERT` gives 55; `23:59:59.999999` altered to `BIGINT` carries into the next day instead of ending in `235960`; a
  `DOUBLE` is rounded for `BIT` by `ALTER` and truncated by `INSERT`. Shortening a `VARCHAR` also refuses trailing spaces that `INSERT` drops.
  All of these now agree. `MysqlConformanceTest` keeps the recording and lists the cases that are refused on purpose. It accepts any
  error number where MySQL also refuses.
- **One `System.gc()` measures the live heap.** The first runs reported negative sizes. The serial collector leaves dead objects in
  place except in every fourth full collection, and weak maps keep stale entries until they are next used.
