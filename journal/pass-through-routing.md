# Routing SQL that MySQL executes as written

## Problem

The stand-in's parser covers one table and builds a plan. In front of MySQL a router needs less and more: no plan, but every table of any
statement, and a proof that the statement's rows are on one shard. A missed table escapes the guard, and a wrong proof silently omits rows.

## The parser

Seven libraries were compared on 3,730 statements, with `performance_schema.metadata_locks` as the oracle for the tables.

| | Own, on `SqlLexer` | Debezium's grammar | ShardingSphere | JSqlParser | Druid | jOOQ | Calcite |
|---|---|---|---|---|---|---|---|
| Tables silently missed | 0 | 0 | 11 | 1 | 1 | 25 | 20 |
| Wrong precedence, of 1,000 | 0 | 0 | 165 | 202 | 50 | 65 | 73 |
| First parse, ms | 39 | 452 | 1,218 | 234 | 564 | 1,143 | 533 |
| Retained heap, MB | 0.7 | 139 | 305 | 6.5 | 1.6 | 3.3 | 4.5 |

The first column is a prototype's; `sql.dml` is its typed rewrite, and was not run on that corpus. It accepts some invalid text, since MySQL gets
the original bytes and rejects them. It refuses what servers could read differently: versioned comments above 8.4.0, and `HIGH_NOT_PRECEDENCE`.

## The proof

Each use of a sharded table starts with all shards. An equality removes a shard only if rows that fail it cannot affect the result: in a `WHERE`
for any table of the block, in an inner join's `ON` for both sides, and in an outer join's only for the side that may be NULL. After one use is
narrowed, all its rows are on those shards, so an equality with its key narrows a co-located use in any block. That one induction covers joins,
correlated subqueries, `IN (SELECT ...)` and derived tables, with no rule for each. Conditions are not pushed into derived tables.

A write needs its stored keys as literals or parameters that the column holds exactly, because `IGNORE` and non-strict modes clamp and truncate.

| Decision | Alternative, and why not |
|---|---|
| A negative value has no shard under `modulo`. | MySQL and Java give -1 for -1 % 3, and Python and Ruby 2. Either guess misplaces some fleet's rows. |
| If two columns have had the rule's name, the table is refused. | Taking the first holder follows a swap, but is wrong if the rule was written after the swap. Nothing records when it was written. |
| An omitted sharding column is refused, also with a default. | The guard's fingerprint omits defaults, which `SHOW CREATE TABLE` does not show exactly. |

## What the differential test found

`RoutingDifferentialTest` runs each confined statement on one database and on its shard, and compares results and effects. 150,000 generated
statements (seeds 1 and 5) showed no difference. A written case did:

- **Wrong guess:** that MySQL compares a quoted integer with a `BIGINT` column exactly. It does for `=`. In `k IN ('9007199254740993', 3)` it
  compares as `DOUBLE`, and also matched 9007199254740992, on another shard. Values from 2^53 now confine nothing in a list with a string or a `DOUBLE`.
- Found by reading: the lexer took `1e3FROM` for one word, so `SELECT 1e3FROM t` had no table.

## Triggers and cascades

The text does not show them, so the executor reads them with the cluster's account when it pins a table for a placed write, and refuses those that
could change a sharding column or use other shards' rows. A new trigger or referring foreign key invalidates the pin, so the check costs nothing per
statement. **Wrong guess:** that a cascade cannot misplace a row, since it stays on one server. A tester's foreign key from a sharding column to
another unique column did, with `ON UPDATE CASCADE`.

**Second wrong guess:** that the written table's pin is enough. A foreign key that is added two levels down invalidates only its own parent. The sentinel now
names every table that the check has reached. A sentinel that writes would make MySQL track those tables itself, but needs one form and privilege for each kind of write.
The check also compared a key's column with the rule's name, and so missed a renamed one. It now takes the column from the history, and the pin ends when that changes.

A trigger's statements are bound like a client's, with `NEW` and `OLD` as outer tables. A use is local if its key equals theirs, which is the same induction as above.
The pin keeps the finding instead of failing, so that a plain `INSERT`, which causes no cascade, still runs. A pin for each kind of write would take a third prepared statement a table.

## Renamed tables

`RENAME TABLE item TO local_item` made routers read only shard 0. Placing by the first name would be wrong if the rule was written after the rename, and for every
online copy, so the table is refused while a former name has another rule. Servers compute that set, which is normally empty. Sending all former names instead
would put thousands into each snapshot of a fleet that uses gh-ost.

What remains: a direct swap of two equal-shaped tables of different rules is noticed by single-shard statements only once it is saved. Both definitions are
unchanged, and only the log tells the tables apart, so closing this would make every new pin wait for the leader, also on tables that never change.

## DDL on the sharding column

A tester found that routers missed rows after three changes. Each time the code took the column as it is now for the one by which the rows were placed.

| Change | Rows found | Fix |
|---|---|---|
| Another collation, under `hash` | 4 of 8 | The rule states the collation, and any other is refused. |
| `INT` to `VARCHAR`, under `hash` | 3 of 8 | A rule without a collation takes only integers. |
| The column is dropped, and another renamed to its name | 0 of 8 | The rule must give the column's first name. |

Recording the type in the history would spare the key, but would change every stored definition's format, and a resynchronization would lose it.
A column that is dropped and added again has new values, as after a direct `UPDATE`, which no router can see.
