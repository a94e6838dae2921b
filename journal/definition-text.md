# Reverts, repairs and drift from MySQL's own text

**Problem.** A recorded definition lacks clauses such as `USING BTREE`, and has an expression as it was written, or as MySQL showed it if the table preceded the cluster.
Five classes of patches (770 lines) tried to carry the missing clauses beside it, and each round of testing found another path around them: an index replaced through a temporary name, a clause that a later
statement added, a table older than the history. Equal tables showed as drift, and `schema diff` missed DDL under `sql_log_bin=0`. `FailureCheck` predicted MySQL's errors with rules for foreign keys, partitions and row formats.

## Where the text comes from

| Option | Result |
|---|---|
| With every version in the history | The follower reads the text after the statement, often after later ones too, so it is a guess again. It also changes the format that routers and readers get. |
| In the rollout's record on shard 0, when it starts | It is twenty minutes old at the last shard, and does not show who changed a clause. |
| Derive the text after a statement by replaying it in the scratch database | Needs the new grant for every revert, and fails if other DDL came between two statements. |
| In the shard's own log, around each statement | Chosen. Two small system records for each statement, deleted with the rollout. The first is durable before MySQL gets the statement. |

`DefinitionMerge` still decides identities and conflicts, since only the history has column ids. `TextMerge` repeats its steps on the lines. A line that the rollout changed is restored even if the recorded
definitions are equal, which turned two refusals into exact reverts: a change of only a clause, and an operand that MySQL had converted to another character set.

`schema diff` reads every table from every primary. Shards send hashes, and each distinct text is fetched and parsed once. A file's table goes through MySQL only if the parser's result could differ in spelling,
and then only the statements that it results from. Replaying whole files was rejected without a measurement: it would create 5,000 tables on a production primary for each run of a deploy gate.

## Comparing texts

Bytes cannot be compared. A replayed column gains `CHARACTER SET`, any `ALTER` turns a `YEAR`'s 77 into 1977, and introducers follow the session. Two lines are equal if their parsed forms and their words outside parentheses are.
That was too loose in one case: `_latin1'x'` stayed in an expression after its column was an `INT` again. So a line is also restored if its literals changed together with the type of a column that it reads.
An emoji shows as `?` on both sides, so no trial finds it. `InexactText` stays for that, and the recorded SQL is written if it has the character.

## The trial

| Option | Result |
|---|---|
| Temporary tables | No foreign keys, partitions or `FULLTEXT`. |
| Logged tables with a reserved prefix | No new grant, but replicas and other consumers of the binary log execute them. |
| A database under `sql_log_bin=0` | Chosen. Needs two grants. |

An unlogged statement that names a real table would change the primary alone, so `ScratchStatements` removes every qualifier token by token, whatever the parser thinks. A parent in another database becomes an absent table,
since a real one would be locked. The instant rename that crashes MySQL 8.4.2 would crash it on a copy too, so such a statement gets `FORCE`.

Wrong guesses:

- `CREATE TABLE` from the text gives an equal copy. A nullable column without a default comes back with `DEFAULT NULL`, which refused good reverts in 5 of 13 seeded runs. The copy now drops those defaults.
- The trial finds every error that needs no row. Error 1674, for a default such as `UUID()`, occurs only with the binary log on, so that rule stays.
- The trial replaces the whole rule for self-referencing keys. An empty copy accepts such a key beside a change of its collation, and a table with rows can give error 1452. A known issue that began to pass showed this, and that part of the rule is back.
- The trial makes the scans unnecessary. It says nothing about rows, and a revert that fails at shard 200 is worse than one that is refused. They stay.

A revert that only drops and renames skips the trial unless a key, a partition or an invalid date is involved. The revert of an added column therefore works before anyone has run the new grants.

Rollouts of earlier releases have no text. Their patches could have been kept for them, but were the source of the wrong results, so such a revert is refused if it needs a former definition.

## Seeded reverts

75 runs of 25 rounds, on seeds that the tests do not use, restored 1,440 rollouts exactly. They found that the offline resolver refuses a non-ASCII default in a character set such as gbk, so `TableText` now resolves as the follower does,
and that the trial did not compare an index that a temporary key creates. One needless refusal remains: a copy converts the 0 that a generated column compares with a `DATETIME` and then fails, where the table itself does not.
