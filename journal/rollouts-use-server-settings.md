# Rollouts run under each server's settings

**Problem.** Statements ran in UTC with MySQL's defaults, and the check assumed the same. At +09:00, `ADD created_at DATETIME DEFAULT CURRENT_TIMESTAMP` filled rows nine hours off.
The session did not set `default_collation_for_utf8mb4`, so a unique column changed its collation although the check saw no change. Shards with different database collations ended `done` with different tables.

| Option | Result |
|---|---|
| Force the remaining variables to their defaults too | Rejected: the values still differ from those that the application writes, and the database's collation is no session variable. |
| Flag each affected statement as breaking | Rejected: a `created_at` column is everyday use. |
| Read the settings before each statement | Rejected: after a failover, the statement could run under settings that were not checked, and a revert could convert times in another zone than its rollout. |
| Read them once, store them in the rollout, and set them in the executing session | Chosen. |

The check resolves the script once for each group of shards with equal settings, and refuses it if the groups' results differ.
Java does not know a server's `SYSTEM` time zone, so the server converts each literal that may be a `TIMESTAMP` default, and the offsets are stored too.

**Syntax modes.** Parsing under the server's `ANSI_QUOTES` or `NO_BACKSLASH_ESCAPES` was considered. The splitter has already respelled a file that sets those modes itself, so such a file would be read twice. A statement that depends on one is refused instead.

**A wrong guess.** Reverts were to stay in UTC, since their text is. But `TIMESTAMP` to `DATETIME` at +09:00, reverted in UTC, shifts every value. A revert now runs in its rollout's zone, and its `TIMESTAMP` defaults get the offset `+00:00`.

**A regression,** found by reading: `schema diff --file` still read files in UTC, so a rolled-out `TIMESTAMP` default showed as drift. It now uses the same settings.

**A trap.** The script reader forgot an assignment of a default value. `SET explicit_defaults_for_timestamp = 1` matters on a server that has 0, so a literal is now kept, and a restored `@saved` value is not.
