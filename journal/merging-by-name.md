# Merging shards by name, and checking queries against MySQL

## A rename, or a drop and an add

`SELECT *` over shards that differ returns the columns that all have, unless one is renamed: then it must be
refused. The router sees only definitions, in which a rename and a drop with an add look alike.

| Option | Outcome |
|---|---|
| Refuse whenever each side has a column that the other lacks | Safe, but refuses `DROP a, ADD b` for a whole rollout. |
| Guess by position and type | Wrong when the last column is replaced by one of the same type. |
| Compare column ids (built first) | Exact only while all shards have assigned the same ids. |
| Store each column's original name in its definition | Needs no round trip, but changes the format and every fingerprint. Not built. |
| Ids, equal counters in rollouts, and history where ids cannot tell (chosen) | See below. |

The wrong guess was that ids agree because all shards run the same DDL. A reverted canary breaks that in two ways.

1. `ADD c` on the canary, revert, and the real rollout: `c` has id 5 there and 4 elsewhere. The next added column
   gets 5 elsewhere and looks like a rename of `c`, so `SELECT *` is refused during a harmless change. Equal tables
   also keep different fingerprints. A rollout now resolves against the highest counter of all shards
   (`ColumnIdFloors`).
2. `DROP c` on the canary, and revert: the restored `c` must have a new id, since its old values are gone. A later
   rename of `c` then looks like a drop and an add, and the column was silently left out. When each side has a
   column that the other lacks, the router now asks one primary of each definition for the names that its
   columns have had (`RenameCheck`). That costs one more round trip, only while such a change rolls out.

Each fix has a cluster test that fails when the fix is disabled. What remains: different columns added by hand on
different shards can share an id, which refuses rather than misleads; and a rename between unequal ids was missed if it had
been pruned from the history while shards still differed, or if the same change reused the old name. The check now
needs evidence of an add or a drop instead; see [safety-review.md](safety-review.md).

## The differential test

`DmlDifferentialTest` generates writes and reads over 22 columns of nearly every type, and compares rows, labels, counts
and error numbers with MySQL 8.4, and the whole table after each write.

It found four faults of ours: `COALESCE` kept the type of the operand that supplied the value, `SET enum_column =
DEFAULT` failed without a declared default, a row alias exposed columns that the `INSERT` did not list, and a
parenthesized literal was labelled with its parentheses. Through the cluster it found that Connector/J sends no
parameter types when a first execution has only NULLs, which the router refused.

More differences came from MySQL contradicting itself:

| Query | MySQL 8.4 |
|---|---|
| `unsigned_column >= ?` with -1, prepared | No rows; all rows as text. |
| Inserting -1 into `BIGINT UNSIGNED`, prepared | Accepted; error 1264 as text. |
| `MAX(enum_column)` | By number with an index, by label without. |
| `datetime3_column = '... 10:00:00.1254'` | Matches `.125` only with an index. |
| `time_column IN ('10:30:00', NULL)` | No rows. |
| `bigint_column NOT BETWEEN NULL AND -9223372036854775808` | NULL for the next larger values, although its expansion is true. |
| A `DECIMAL` with a default that stays NULL in `ON DUPLICATE KEY UPDATE` | Counted as changed. |

So the reference gets text statements and has no secondary indexes, while Schemalog gets every second statement
prepared and has eleven. That also checks every access path against a scan. The generator avoids NULL in lists on
`TIME`, a default on the `DECIMAL` column, and `DIV` of compound operands, where MySQL reports overflows of an unsigned
type that we do not.

The last long run, on new seeds, had 120 seeds of 1,500 statements on the engine alone, and two differences: the `NOT
BETWEEN` above, and an overflow beside a NULL operand, which MySQL skips and we report. Eight seeds of 600 statements
through a two-shard cluster had none.
