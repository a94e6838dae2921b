# The check took a table copy for instant

**Found by** `SeededRevertTest`, with seeds 232 and 239: a revert passed its check and failed on a zero date.

**Cause.** MySQL copies the table for a statement that adds a column and drops only virtual ones. `AlterCost` predicted an instant change, so no dates were scanned, and no `blocking` note was given.

**Fix.** It predicts the copy. **Test.** `AlterCostTest.predictsADroppedVirtualColumnBesideOtherColumns`. There is no cost.

## Other seeds that fail

| Seed | Cause |
|---|---|
| 156, 178 | The check refuses a revert that MySQL would accept: from `LONGBLOB` to `POINT`, and of text that a functional index reads as a number. |
| 169 | MySQL itself respells `77` as `1977` in a check on a `YEAR`, in any `ALTER TABLE`. |
| 242 | MySQL 8.4.2 crashes in an `ADD INDEX` of the generator. |
| 276 | MySQL crashes after a revert that drops one column and renames another. The cause was not traced. |
