# DDL that MySQL logged without effect entered the history

`CREATE TABLE IF NOT EXISTS v LIKE t` under a view's name created a table in the history, and a later `CREATE TABLE v` stopped the shard.

**Wrong guess.** That `LIKE` was logged differently. It is not: the statement passed while the leader was current. The cause was the question "is `v` a
view *now*", which has another answer once the view is dropped or renamed. It also failed the other way: a MyISAM table that a view replaced later was omitted.

**Survey.** 63 statements on MySQL 8.4.2, with views, temporary tables and absent tables. Logged without effect are `CREATE TABLE IF NOT EXISTS`
(also with a definition that is invalid), `DROP TABLE IF EXISTS`, `DROP VIEW IF EXISTS`, `CREATE DATABASE IF NOT EXISTS`, `DROP DATABASE IF EXISTS`, an empty
`ALTER TABLE`, and `OPTIMIZE` or `REPAIR` of a view. None has an XID. Only the first could change the history.

**Options.**

| Option | Result |
|---|---|
| Take every creation without an XID for skipped | Omits MyISAM and `MEMORY` tables, whose creation has none either. |
| Keep views in the history | Exact, but needs a new stored format, and views from before the first definitions need a grant. |
| **Read the log** | A declared InnoDB table without an XID was not created. Otherwise the first later `DROP VIEW`, `DROP TABLE` or `ALTER TABLE` of the traced name decides, or else the server's object under that name. |

**Failed first version.** `SHOW CREATE TABLE` of a view needs `SHOW VIEW`, which the unit tests' account has. With the documented grants the leader retried for ever.

**Left.** `DROP TABLE IF EXISTS` and `DROP DATABASE` are logged alike for both kinds. If one of them has removed the name before the leader reads the creation,
the table counts as created if it declares another engine or a table of its name was written. The history then has it only until that drop.

**Test.** `IneffectiveDdlTest`: 12 of its 19 scripts failed before.
