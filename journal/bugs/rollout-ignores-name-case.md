# DROP TABLE IF EXISTS in another case passed as a no-op

**Found by** an independent tester (a model). With `lower_case_table_names=1`, `DROP TABLE IF EXISTS Customer` dropped `customer` without
`--allow-breaking`.

**Cause.** The history has the names in lower case, and the router looked them up as written.

**Fix.** If a script has a name with a capital, `NameFolding` asks each shard to validate that name, which a folding server refuses. The script is
then resolved under the folded names, and still sent as written. The stored table list has those names, so queueing works and a takeover needs no
MySQL. Shards that disagree are refused.
`TableOrigins` missed renames for the same reason. `schema diff --file` still compares names as written.

**Test.** `MysqlRolloutCheckTest` and `RepairTest`.

**Cost.** One more request to each shard for such a script, which needs 0.4.1 leaders. No format changes.
