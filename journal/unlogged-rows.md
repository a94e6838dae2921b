# Streams have only what the log covers

**Problem.** Where MySQL changes rows without events, the code guessed from side effects, and assumed no change without one. It missed a temporary `MERGE` table, a `MEMORY`
table that a restart emptied, and a copy under `old_alter_table=ON` whose values fit the server's settings. A scan also took a large table for one that could not have been copied.

**Other engines** are now refused by name, like cascades. That deleted the detection of `MERGE` members in row events and in `TRUNCATE`, the checks of `MEMORY` tables, and the copy under a lock.

## Did a statement copy its table?

| Evidence | Result on MySQL 8.4.2 |
|---|---|
| The bytes of the GTID and query events | Alike with and without `old_alter_table`, for `ADD COLUMN`, `ADD KEY`, `FORCE` and `OPTIMIZE`. |
| `create_time`, `update_time`, `SHOW EXTENDED INDEX` | Alike after an instant change and a copy. |
| A scan for values that the server's settings do not give | The former check. It sees only the new values. |
| `TABLE_ID` | Changes with a copy, and with a rebuild in place. It needs a reading from before the statement, which a new leader or primary lacks. A highest id would not do: a copy allocates its id long before it gets a GTID. |
| `TOTAL_ROW_VERSIONS` | A copy resets it. More versions than later column changes prove that none happened, with no earlier reading. This is what spares a plain `ADD COLUMN` under any lag. |
| No row since a followed `CREATE TABLE` | Spares a migration that runs faster than it is followed. |

`CopyEvidence` accepts any of the last three. Both InnoDB facts need `PROCESS`, and I found no substitute. Without it, `ADD COLUMN` refuses the readers of a table with a session-dependent
stored column, and the message names the grant. A rebuild in place, such as `OPTIMIZE TABLE`, always does.

`innodb_tables` took 41 to 56 ms for 5,000 tables. I had expected it to skip a locked table; it fails with 1205 while DDL waits on any table of the server, so a proof waits for up to 20 s.
Its names are in the encoding for file names.

**Invalid dates** keep their scan: refusing at every `OPTIMIZE TABLE` of a table with a date would hit everyday use. It now reads the whole table, and only on the primary. The row limit, the count of later
inserts, the replicas' scans and the list of clauses that copy are gone. The cost: a locked table makes the shard wait for up to 45 s, and is then invalidated.

One more miss turned up while reading: a column that reads a `TIMESTAMP` was exempt whenever the statement logged no time zone, although `IF(paid_at IS NULL, n / 3, 0)` also divides.

## Invalidating one table

A stop affected the whole shard, and `resync` voided every checkpoint. A new log record was the plan, but the marker of an unlogged change already refuses one table's readers, so it needed only more
causes: a partial row image, a row above 46 MiB, a table map that contradicts the history, and `cluster resync --table`. No stored format changed.

- A row that a larger heap may hold still stops the shard, since raising the heap loses nothing.
- Only an alteration carries a marker. A table that the history lacks is therefore unknown until its next row. A creation and a marker in two entries would need recovery between them.
- Each marked transaction is a table version. A session that keeps writing partial images fills the history, which then stops the shard.
- A wrongly resolved statement would now pass for unlogged DDL, so the tests' mirror fails at any such change that a test has not announced.

**Tests.** `CopyEvidenceTest`, `InvalidationTest`, `MysqlStreamTest`.
