# Two test oracles had become weaker

**Found by** independent testers (models), who compared them with those of 0.4.0.

| Oracle | What it no longer checked | Now |
|---|---|---|
| `FollowedDatabase` | After any unlogged change, it skipped the table's events to the end of the log. | It takes the snapshot at once, as in 0.4.0. Only tests in which MySQL is ahead on purpose, which 0.4.0 lacked, defer it, and their streamed rows must be in that snapshot. |
| `SchemaOracle` | A default that `information_schema` omits was compared only through Schemalog's own parser. | That exception is limited to `TEXT` and `BLOB`, whose default is compared with the text of `SHOW CREATE TABLE`. |
