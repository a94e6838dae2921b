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

**The log alone was not enough.** `DROP TABLE IF EXISTS` and `DROP DATABASE` are logged alike for both kinds. If one of them had removed the name before the leader read the creation,
a guess decided: the table counted as created if it declared another engine or a table of its name was written. That gave a phantom table until the drop, or omitted a real one.
The test missed it, because it compared only the final tables. It now also compares a lagging leader's changes with a current one's.

| Option | Result |
|---|---|
| Also look ahead for `CREATE VIEW` | Undecidable for `CREATE TABLE IF NOT EXISTS v; DROP TABLE IF EXISTS v; CREATE OR REPLACE VIEW v`, and for `DROP DATABASE`. |
| Stop the shard if undecidable | Schema scripts use that sequence for a view's placeholder. |
| An unknown definition | Still claims that a table existed. |
| **Store the names of the views** | Exact. The first definitions read them, and four kinds of statement change them. The grant `SELECT` shows the names, so the objection above was wrong. |

The names are part of the source context, so each entry that changes the context, as an XA transaction does, repeats them. The server and the later log still come first, since they
reveal a view that was created under `sql_log_bin=0`. Earlier releases stored no names. The leader reads them when it connects, and uses them from that GTID set on. For the backlog before it, a
name that is no view now, and whose view no later statement can have removed, was a table's. Any other stops the shard.

**Test.** `IneffectiveDdlTest`: 12 of its first 19 scripts failed before the lookahead.
