# The cost of a table's versions

## Problem

With one row written under each of 10,000 versions, a restart took 161 s, against 13 s for 1,000. Each change composed a new
converter for every format that still had a row.

## Options

| Option | Outcome |
|---|---|
| Limit the formats and rewrite the table at the limit | Not built: adding a column would sometimes wait for a rewrite, and replay would still be quadratic. |
| Compose lazily, with path compression | Not built: the first read after each change would walk all versions. |
| **A chain with skew-binary jump pointers** | A change composes at most two converters, and a read a logarithmic number. |

Each thousand of 10,000 added and dropped columns now takes 5 to 11 s, the last being the fastest. A restart takes 1.5 s after
1,000 versions and 2.9 s after 10,000 (one run).

## Changes of type

These do not compose, since rounding twice differs from rounding once. So every sixteenth starts a rewrite of the old rows. Each
also validates every row, which is paced beside other queries. With one more row for each version, successive sets of 250
`MODIFY`s took 12, 26, 39 and, at 2,000 rows, 119 s: in proportion to the rows. With the table kept at 250 rows, the second
to fourth sets took 19, 17 and 15 s. A restart took 2.3 s after 250 and 2.2 s after 2,000.
