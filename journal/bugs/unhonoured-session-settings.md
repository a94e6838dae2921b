# SET accepted values that it did not honour

Found by independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| After `SET NAMES ascii`, UTF-8 text was stored as latin1's characters | `ascii` was another name for latin1 | It is a character set of its own, and other bytes get 1366 |
| `sql_mode = 'STRICT_TRANS_TABLES'` still failed a division by zero | The omitted default modes were added | `ERROR_FOR_DIVISION_BY_ZERO` can be off. The flag travels in an unused value of the collation's byte, so a 0.4.0 server still decodes the request, and gives 1365 |
| Adding a `BLOB` failed a latin1 client's non-ASCII statements | The check looked at the table's columns | It looks at the statement's, on all shards |

Refusing every value that omits a default mode was the other option, but Django's manual recommends exactly that one. The modes on zero dates and `ONLY_FULL_GROUP_BY` still stay on:
`@@sql_mode` shows them, and a statement that needs them off gets an error.

**Cost.** An `ascii` client gets 1366 for a result that it used to receive as latin1.

**Tests.** Three in `StatementReplyTest`, which failed before.
