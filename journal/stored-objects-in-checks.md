# Views, triggers, routines and events in the check

**Problem.** A rollout's check named no object that used a column. A revert's check read only views and the table's own triggers, with regular expressions, and found nothing if the account could not see them.

| Option | Result |
|---|---|
| A `SQL SECURITY DEFINER` procedure that lists the objects | Works without privileges, but is code to install and upgrade on every shard. |
| Grants on the tracked database | Misses the objects of other databases, and the trigger that pt-table-checksum's table could have. |
| Global `SHOW VIEW`, `TRIGGER`, `EVENT` and `SHOW_ROUTINE` | Chosen. A view of another database also needs `SELECT` there; its empty text shows that. |

The grants are not required to follow a shard, so that existing accounts keep working. Without them, removing a name is breaking. Adding a column is not, since that would refuse nearly every rollout.

**Matching.** The expressions tried to resolve aliases, local variables and query blocks, and a miss meant "unused". Now an object uses a column if its text has both names, strings included, since a routine can execute them.
Six forms that the old test expected to pass are refused needlessly, such as a view that joins two tables with a column of one name. The cost is `--allow-breaking`.
Names alone miss `INSERT INTO log VALUES (...)` in a trigger, which any added column breaks, so that and `SELECT *` into rows are matched too.
