# An allow-list for IN, BETWEEN and COALESCE

**Problem.** The stand-in imitated MySQL's coercions value by value, while it evaluated a row. Each fix added a case, and five wrong answers remained, such as `'9:00' BETWEEN opens AND closes` and a write that ignored an invalid date if its column was NULL. The outcome depended on which rows were read.

## Options

| Option | Result |
|---|---|
| More imitation | Five rounds of it had not converged. In a survey of 53,865 statements, 789 answers outside a strict list differed from MySQL's. |
| A check in the router | It knows the placeholders, but converts arguments once for all shards, so it needs rules for shards that differ and for stale views. That was most of `CoalescedParameters`. |
| **A check where the plan runs** | Chosen. The request marks its arguments, and the shard checks and converts them by its own definition, before it reads a row. The router runs the same check on what it evaluates itself: select lists, `INSERT` rows and keys. |
| Constants only of the column's own type | Simplest, but it refuses `IFNULL(datetime_column, '9999-12-31')` and `BETWEEN '2020-01-01' AND '2020-01-31 23:59:59.999999'`, which applications send every day. |

Deleted: `CoalescedParameters`, `DateText`, numeric prefixes, zero dates, the flag `hasTypedStrings`, and the rules by which one operand retyped the others' strings.

## How the list was found

`OperandDifferentialTest` crosses 16 types, 42 constants and 67 forms, as text and prepared, in reads and writes. The first list had one family and canonical strings. With all pairs of constants, 2,774 accepted statements differed from MySQL 8.4.2, in these classes:

| MySQL | Decision |
|---|---|
| Wraps a negative argument around beside an unsigned column | Refused, except in `IN`, where no row matches either way and ORMs send -1 |
| Compares a long numeric string as a `DOUBLE` once a list also has a number | Refused |
| Gives `COALESCE` with a placeholder the digits of a type that it derives | Refused where the result is used as text |
| Casts `COALESCE(string, ...)` to `DATE` beside a `DATE` column, but not in `BETWEEN` | Refused there if a time of day is possible |
| Stores a prepared `COALESCE` of a date in a number through its text | Refused, like any other family |
| Rounds a literal to a `TIME` column's scale, but not an argument | Refused |
| Compares `TIME` values as text after a first operand that is a string literal | Imitated in three lines, since `'09:00:00' BETWEEN opens AND closes` is ordinary SQL, and canonical text still differs from 100 hours on |
| Finds no row for a prepared `time_column IN (?, ?)` | MySQL's own fault. It keeps the literal's result. |

With the final list, no accepted statement differs.

Two differences stay, since the stand-in's answer is the right one. For the prepared `TIME` list, MySQL contradicts its own result for the same literals. For a long numeric string beside a `DECIMAL`, MySQL has two answers, an exact one through an index and a rounded one without; the stand-in always gives the exact one.

## Wrong guesses

- Refusing that last form too looked harmless, but `DmlDifferentialTest` uses it as an ordinary query.
- The reference table first had an index. MySQL then rounds `'10:29:59.999999'` to the column's scale and contradicts its own scan, so only the stand-in's table has one.
- Converting a string argument by any number beside it changed `label = COALESCE(?, ?)` with `'03'` and 5. Another argument gives no type.

**Cost.** One pass over a statement's lists, and a bit set for each prepared execution. Not measured. Reads that only compare numeric or string columns with constants skip the check. Temporal columns first skipped it too, so `day = '2020-02-30'` returned no row instead of error 1525 if it met no date.
