# Statements whose outcome differed from MySQL's

Found by independent testers (models), and by long runs of the differential tests.

| Statement | Was | Cause | Now |
|---|---|---|---|
| `SUM(x) * 2` over one row | 1690 | A sum became `DECIMAL` at its first addition | MySQL's result |
| `(id = 1 AND a) OR (id = 1 AND b)`; `id <=> 1`, as `updateRow` sends | 9006 | Routing used the conditions that can replace a filter | `ImpliedEqualities` finds the shard |
| A `FLOAT` 0.05 or 12345.678 into `VARCHAR(6)` | 1406 | Too narrow a rule for rounding | MySQL's result, unless that has an exponent |
| `SELECT *, id AS weight ... ORDER BY weight` | Sorted by `id` | Aliases were resolved before `*` was known | 1052 |
| An assignment to a row alias | Applied | The qualifier was dropped | 1054 |
| `time = ''`; an offset among the values of `IN` | Midnight; the offset applied | MySQL compares text; it ignores the offset | 1235 |
| A date that ends in `Z`; a query in parentheses | 1525; 1064 | Not implemented | 1235 |

**Cost.** A program that relied on an offset inside `IN` must use `OR`. Ignoring the offset, as MySQL does, would have changed its results silently.

**Tests.** `NumericDifferentialTest.unusualStatementsAgreeWithMySql`, `unimplementedConversionsAreRefused` and `floatIsRoundedToTheLengthOfAString`, and `StatementReplyTest.writesThatImplyOneShardingValueUseOneShard`. All failed before.
