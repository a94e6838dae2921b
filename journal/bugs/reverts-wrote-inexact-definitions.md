# Reverts and repairs wrote wrong definitions into MySQL

Independent testers (models) found that a revert or repair wrote `?` for an emoji, `OR` for a concatenation, a quoted `ESCAPE`, no `WITH PARSER`,
a cascade that MyISAM had ignored, no implicit `ON UPDATE`, and 77 for 1977. The history was made for decoding rows, and lacked these.

| Cause | Fix |
|---|---|
| Expressions kept the meaning of their session, and any unreserved word counted as a column | `ExpressionTokens` rewrites them for a default session, and finds keywords by position. Text that was right keeps its spelling. |
| The parser of a `FULLTEXT` index was skipped | It is recorded, inside the encoded comment, since 0.4.0 refuses a new flag. |
| `SHOW CREATE TABLE` has `?` for what utf8mb3 lacks | A rename is undone by `RENAME COLUMN`. `InexactText` refuses to write such text, and what 0.4.0 is known to have misspelled. |
| Settings that the log omits | `UnloggedSettings` asks the server. |

Reading found the same mistake in migration files: `HIGH_NOT_PRECEDENCE` counted as harmless. A `NOT` under it is refused.

What failed: reading the true labels through a recursive CTE, whose column is not an `ENUM`. Taking all text from the server was not built,
since a lagging shard would get another spelling than the others.

Left: a `FULLTEXT` index that 0.4.0 recorded has no parser until it is created again or the shard is resynchronized, and 0.4.0's text of `NOT`
or `REAL` from a session with another mode cannot be recognized.

Tests: `SeededExpressionTest` compares MySQL's own text before and after a restore; `RevertFormsTest`; `UnloggedRowsTest`. Cost: one query for each `CREATE TABLE`
without `ENGINE`, and each `ALTER TABLE` of a table whose first `TIMESTAMP` is `NOT NULL` without a default; not measured. A label with a real `?` is refused too.
