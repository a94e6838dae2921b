# What a prepare declares

## Problem

`COM_STMT_PREPARE` is answered with a statement's result columns, but here they can change before any
execution, and differ from shard to shard. Drivers keep parts of that answer. Connector/J keeps the
flags and applies them by position, so after a reorder it reads 4000000000 as a negative number.

## First design: declare no columns to anyone

Every execution sends its real columns. `PreparedStatementTest` runs twelve steps (add in the middle,
reorder, drop, make unsigned, swap two names, change types, swap tables) on one of two shards with
statement caches on. Connector/J 26.10.0, MariaDB Connector/J 3.5.6 and mysql2 3.27.0 were right at
every step. sysbench loaded and ran in the first acceptance test, so the design looked complete.

It was wrong for the C libraries, in two ways.

1. The first profile used `--tables=2`, and sysbench stopped at once with 2014, "Commands out of
   sync". The test had used one table. The symptom fits sysbench deciding from the prepare whether to
   read a result: an unread result is tolerated when the same statement runs again, but not when
   another one does. Declaring the columns fixed it.
2. Driving libmariadb 3.3.20 directly showed something worse. After `MODIFY b INT AFTER id`, `SELECT *`
   succeeded and the library still labelled the result `id, a, b`. It keeps the first names it gets,
   from the prepare or the first execution. An added column at least gave a client-side error.

## Options

| Option | Result |
|---|---|
| Declare columns to every client | Brings back Connector/J's wrong numbers. Not built. |
| Declare none to any | sysbench fails with two tables; libmariadb mislabels. |
| **Choose by `_client_name`** | Kept. |

A client that calls itself `libmysql` or `libmariadb` gets the columns of the current views. The router
remembers the names that client holds, and refuses a result with other names as retryable, with the
advice to prepare again. While shards would name the columns differently it declares none and pins
the first result instead; otherwise preparing again could return the other shard's columns for a whole
rollout. libmysqlclient 8.4.2 is treated like libmariadb; one manual run showed it getting the
same refusal.

## Parameters

Comparing every type with MySQL 8.4 through Connector/J found three differences.

- `TEXT` was reported as `MEDIUMTEXT`: its length is already in bytes and must not be multiplied by four.
- Connector/J sends no parameter types while every parameter is NULL. We called that malformed.
- `setObject(i, BigInteger)` above 2^63 - 1 arrives negative. The first guess was a driver bug that
  MySQL would show too; it does not. The driver sends it unsigned if the prepare flagged that parameter
  unsigned. Flagging all of them would wrap negative numbers, and flagging by the current definition
  would do so after a change of sign. It was first left as a documented difference, but `WHERE u = ?`
  silently found no row. Now a prepare flags the parameters that meet a `BIGINT UNSIGNED` column, and an
  execution that has an argument with its highest bit set checks the flags against the current views
  and is refused if they are stale. The error is not retryable, because the driver's statement cache
  would repeat it. Reinterpreting negative arguments instead would have made `setLong(i, -1)` wrong.

## Generated keys

Drivers report the keys of a multi-row `INSERT` as the insert id plus multiples of
`auto_increment_increment`. A shard generates only keys that hash to itself, so all but the first were
wrong, and could name other rows.

| Option | Result |
|---|---|
| Search for n consecutive keys on one shard | About 256^n candidates on 256 shards. Not built. |
| Shard by key modulo the shard count, and report that count as the increment | Moves stored rows, and skews keys that have a stride. Not built. |
| Refuse multi-row inserts that generate keys | Breaks bulk loads that never read the keys. Not built. |
| **Send insert id 0 for a multi-row insert** | Kept. Both JDBC drivers then report no keys, and `LAST_INSERT_ID()` still gives the first. |

## Revisions for 0.3.0

Three of the decisions above gave wrong results with clients that had not been tried.

| Decision | What broke it | Now |
|---|---|---|
| Pin names for a list of clients | PDO (`mysqlnd`) with native prepares labelled `to` as `sender` after a reorder, and mysqli's `bind_result` before `execute` threw, since no columns were declared. | The list is inverted. Three drivers that are tested to read every execution's names are exempt, and any other client is pinned unless it sends `reads_result_metadata=1`. An unknown driver now costs a refusal, not a wrong value. |
| Insert id 0 for a multi-row insert | Sequelize counts up from 0 as from any id. After `bulkCreate` of three rows, `update()` and `destroy()` hit the existing rows 1 and 2. | Refused unless `needs_generated_keys` is off. The check runs against the definition that the plan is built from, since a stale view might not know that the table generates keys. Reporting a stride would not help: Sequelize ignores `auto_increment_increment`. |
| Declare parameters unsigned to Connector/J | `setObject` with the `Long` -6 matched and stored 18446744073709551610. | The prepare is refused with 1295, and the driver falls back to text, where both values are right. |

For the last, the driver's bytecode shows that it maps `Long` and `BigInteger` to one type and takes the
sign from the declaration, so no declaration separates them. Refusing every argument with its highest bit
set would have broken correct programs. The fallback moves these statements to the text protocol; that cost was not measured.

PDO's default, emulated prepares, has the same fault on MySQL 8.4 itself: a reused statement returned
`{"s":"to","r":"from"}` after a reorder. A server sees only text, the same for a reused statement as for a new one.
Pinning names for the connection would refuse programs that prepare each time, for as long as they stay
connected, and serving the first-seen order would mislead those that fetch by position. Neither was built.
