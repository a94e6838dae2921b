# Restoring an index that MySQL created for a foreign key

**Problem.** MySQL drops the index that it created for a foreign key once another covers it. A revert restored it with `ADD KEY`, which MySQL never drops again. The repeated rollout then left an extra index on the canary,
and a later migration failed with "Duplicate key name". No text and no `information_schema` table shows the difference. The same happened when a revert restored a foreign key: it declared the index, to keep its name.

| Option | Result on MySQL 8.4.2 |
|---|---|
| Drop and add the foreign key in one statement | Error 1826, also with `foreign_key_checks=0`. I had expected it to work in place. |
| The same without a name | Works, but `t_ibfk_1` becomes `t_ibfk_2` on the reverted shards. |
| `RENAME INDEX` afterwards | Makes the index explicit. |
| Refuse | Refuses the revert of any index that starts with a foreign key's column, which is an everyday migration. |
| Add a duplicate key with the index's name, and drop it in a second statement | Chosen. The index stays, and stays implicit. |

The duplicate has the original's actions, so writes between the two statements behave as before. With `foreign_key_checks=0`, which is safe since the rows satisfy the original, MySQL builds only the index and copies nothing.
Each statement is a change of its own, so a revert that is interrupted between them finds the remaining key in the history.

An index counts as implicit if a statement removed or replaced it without naming it. Looking only for a missing name was wrong: an unnamed `ADD KEY (n)` takes the name of the index that it replaces.
For a restored foreign key it need not be known, since the duplicate leaves an explicit index alone.

The test of this found that the follower missed the dropped index of an `ALTER TABLE` that also renames its table, because it asked MySQL for the old name.
