# Merging the rows of MySQL shards

## Problem

A read without an equality on the sharding column got 9006. The stand-in's merger could not be reused: it works on decoded rows of a plan that
the router has typed itself, in the collations that it implements. In front of MySQL the router knows neither an expression's type nor most collations.

## Design

Each shard runs the client's own select list, so labels, types and scales are MySQL's. Hidden columns follow it.

| Question | Options | Choice |
|---|---|---|
| The order of text | Our weight tables cover a few collations. `WEIGHT_STRING` covers all, and costs bytes for each row. | `WEIGHT_STRING`, with the weight of a space for `PAD SPACE`. Each reply is checked to be sorted by our comparison, so a wrong model gives a refusal. |
| Groups | A hash table needs memory for all groups. Sorted groups stream, and let a shard apply the limit. | Sorted. `DISTINCT` becomes `GROUP BY`, since equal padded values can have different weights. |
| `COUNT(DISTINCT x)` | A sketch is inexact. | Shards group by `x` too, and only the first row of each value counts. That also gives `SUM` and `AVG`. |
| `SUM(a) / SUM(b)`, `HAVING` | The stand-in's evaluator imitates a few functions. | MySQL evaluates batches of groups from a typed `JSON_TABLE`, for one more round trip. A result whose type differs from the shards' is refused. |
| Joins and subqueries | A rule for each form. | One proof: equalities of co-located keys must unite all sharded tables. |

Shared with the stand-in: the correspondence of columns, the check for swapped tables, and the text of a `DOUBLE`.

## What the tests found

`MergeDifferentialTest` compares three shards with one database. Its last long run had 16,000 generated queries, of which about two thirds are
merged and the rest are joins that must be refused. `RoutingDifferentialTest` checks the proof: no difference in 300,000 statements.

- **Wrong guess:** that `COUNT(DISTINCT sharding_column)` always adds up. Beside another `DISTINCT` the shards group more finely, and 6 became 16.
- **Wrong guess:** that equal definitions give equal result types. `YEAR(date)` is a `YEAR` on one shard and an `INT` on another that uses a temporary table.
- MySQL matches a grouping expression only as a whole, so `HAVING alias > 1` with the alias replaced gave 1055. Such columns get `ANY_VALUE`.
- MySQL keeps more digits of a quotient than it shows, so `SUM(a / 7)` needs a hidden column with all of them. For `AVG(a) * 1000` its own plans
  disagree (29173.7000 and 29173.6667), as they do for `ORDER BY MAX(enum)`, which is refused.
- Rounding has no single right answer. On one server and three rows, the choice of index alone changed `SUM(a / 7)` from 0.5714 to 0.5715, and a sum of `DOUBLE` values from 1 to 0.
- MySQL 8.4.2 itself loses rows in `SELECT DISTINCT a, b COLLATE x ... ORDER BY a, b COLLATE x`. The generator avoids that form.
- **Wrong guess:** that each shard can keep its own `NOW()`. `GROUP BY TIMESTAMPDIFF(MICROSECOND, created, NOW(6))` split every group. The router's time
  alone would hide a row from `WHERE created <= NOW()` if its clock is behind. So a query that names the time first reads each shard's clock, and runs,
  with its evaluation, under the latest. That costs a round trip, which was not timed.
- **Wrong guess:** that MySQL groups a `TIMESTAMP` by its instant. An index or a sort does, but a temporary table and `COUNT(DISTINCT)` compare local times,
  so a merge by instants gave a mixture of both in the repeated hour. Groups are now merged by local time, which shards sort by. The price is that
  they get no `LIMIT` for such a key, since one that uses an index returns a group in two rows.
- **Wrong guess:** that a quotient's scale tells how many digits it keeps. `id / 7 / 3` has the scale 8 and 18 digits, of which the evaluation got 9.
  The divisor that rebuilds the operand now has a fraction, which adds as many digits as the values have.

## Timings

Four shards, their replicas, the router and the client shared four cores of a machine with a load average near 90, so these are rough. "Direct"
is the same query on one unsharded MySQL. Large: a million rows, seconds, range of three alternating runs. Small: 400 rows, median ms of 1,000.

| Query | Large, routed | Large, direct | Small, routed | Small, direct |
|---|---|---|---|---|
| `SELECT *` | 0.66-0.77 | 0.73-0.80 | 1.8 (four keys) | 0.4 |
| `SELECT * ORDER BY id` | 1.27-1.68; 0.57-0.71 later | 0.67-0.80; 0.57-0.66 later | | |
| `ORDER BY name LIMIT 20` | 0.02 | 0.03 | 3.0 | 0.5 |
| `COUNT(*), AVG(total)` | 0.17-0.21 | 0.25-0.27 | 3.3 | 0.4 |
| Top ten groups by a sum | 0.17-0.24 | 0.44-0.59 | 4.3 | 0.7 |
| 200,000 groups with a quotient and `HAVING` | 1.67-2.33 | 4.74-5.09 | 6.6 | 1.2 |
| `COUNT(DISTINCT name)` | 0.54-0.81 | 0.76-0.87 | 3.5 | 1.1 |

A routed read of one shard took 0.5 ms there, so a small merge costs little more than its four calls. Planning a text statement is about a third
of the router's samples, and has no cache; a prepared one is planned once.

**Tried and dropped:** decoding only the keys of sorted rows. The sorted scan looked twice as slow as direct, but that was the JIT: warm, it was level.
The change took the router's CPU from 0.65 s to 0.48 s in one noisy run, with no change in elapsed time, for 60 more lines.
