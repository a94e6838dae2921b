# Statements that MySQL accepts stopped a shard

Found by independent testers (models).

| Statement | Cause | Fix |
|---|---|---|
| `CREATE TABLE ... SELECT` with options; `LIKE` a temporary table | MySQL's own UTF-8 text was decoded as the session's | It is recognized by `START TRANSACTION` before the options, or by the event's flag |
| Those under `ANSI` | MySQL omits the options | They are read from the server |
| `LIKE` or `RENAME` from another database | No definition | It is read from the server, and later additions are undone. A second change marks a moved table's rows |
| `DECIMAL(10.2)`, `YEAR UNSIGNED`, loose dates, gbk in hexadecimal, invalid bytes in a comment | The parser was stricter than MySQL | Accepted; MySQL converts the date and the text |
| `CONVERT TO` that turns labels into other valid text | Not modelled | Followed, and marked |
| `CONVERT TO` of a long multi-byte `VARCHAR` outside strict mode | MySQL gives `TEXT`, not `MEDIUMTEXT` | Same type |
| Statement-format DML in another database | Every such event stopped the shard | Skipped if the event's list of databases lacks the tracked one |

Not fixed: that list does not tell reads from writes, so a checksum of a tracked table looks like a trigger's write to it. Trusting the text would lose
that write silently. The statement is skipped only if the account can see that its table has no trigger; otherwise the shard names the `GRANT`, and
continues without a gap after it. A table from another database that is redefined or dropped before the leader reads it has no definition anywhere.

Test: `UnusualStatementsTest`. Cost: queries at those statements; not measured.
