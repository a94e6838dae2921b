# Mirrors got other values than MySQL

An independent tester (a model) compared mirrors with MySQL after unusual DDL.

| Statement | Cause | Fix |
|---|---|---|
| A smaller scale of `DOUBLE(M,D)`; `CHAR` to `BINARY`; any change of a `CHAR` under `PAD_CHAR_TO_FULL_LENGTH` | The result depends on the algorithm or the mode | Marked as unlogged, as is each pair of type families that is not listed as equal |
| A removed label beside the `ENUM` error value | The converter refused that value | It keeps it |
| A default with an offset, or `N'...'` in latin1 | Converted twice | Converted once |
| `CONVERT TO CHARACTER SET x, COLLATE y` | The option was applied to the columns | It is the table's default only |
| `CREATE TABLE IF NOT EXISTS` over a view | MySQL logs it | The server is asked if the event has no XID |
| An emoji as an `ENUM` default, at the first attach | The label is shown as `?`, the default in hexadecimal | The default gives the label |

Tests: `UnloggedRowsTest`, `ConversionMatrixTest`. Cost: more conversions refuse readers.

A matrix of 23 types and 16 values then found 94 more differences in four kinds: `'0'` becomes an `ENUM`'s error value, `TEXT` to `DECIMAL` ignores
a zero byte, an empty label reads like the error value, and a shortened `VARCHAR` loses trailing spaces unless its collation and length prefix
stay. The first three are marked, and the converter follows the last.
