# A table from another database stopped the shard if it was redefined at once

Found by a developer (a model). `CREATE TABLE t LIKE archive.t`, followed by `MODIFY` or `DROP TABLE` before the leader read it, needed `cluster resync`, which voids
every checkpoint. A table of a session's default engine was recorded as InnoDB.

**Cause.** MySQL logs neither definition, and the server no longer has it.

**Fix.** The table gets `UnknownDefinitions.PLACEHOLDER`, its rows are skipped, and only its readers are refused. Each `ALTER TABLE` reads it again, so the last
irreversible one gives the real definition. Only InnoDB's `CREATE TABLE` is logged as atomic DDL, so an engine that contradicts the event is `UNKNOWN`.

**Left.** The lost version itself. Table maps have no defaults, indexes or engine, and arrive only with rows; the account cannot read the source of a `LIKE`, and
a moved table has none. The shard still stops where a foreign key's names or a `MERGE` table's members depend on what is lost. See the known issue
`unlogged_definition_is_replaced`.

**Test.** `UnknownDefinitionTest`. The case in `TransactionFollowTest` that expected this stop now drops a parent.
**Cost.** Not measured: one `SHOW CREATE TABLE` for each statement on such a table, and for its first rows after any DDL.
