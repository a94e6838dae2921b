# An instant statement was predicted to copy the table

**Found by** a developer (a model), with further seeds of `SeededRevertTest`.

**Symptom.** A revert that restores a plain and a virtual column was refused for a zero date. `RenameCheck` also passed such a statement if it renamed a referenced column, which breaks that foreign key.

**Cause.** `AlterCost` predicted a copy for every new virtual column before another one or a functional index. MySQL adds it instantly if the statement also adds a stored column.

**Fix.** `AlterCost` has that rule, for a statement that drops and moves no column. A compressed table is still copied, so `FailureCheck` now reads the row format.

**Left.** Seed 736 is still refused: a copy is predicted for a new collation of an indexed column, although the statement drops that index. The known issue `revert_is_refused_for_assumed_copy` now has that case.

**Tests.** `AlterCostTest.predictsAVirtualColumnBeforeAnother`, `RevertFormsTest.zeroDatePreventsRestoringColumnsOnlyIfMysqlCopies` and `findsAnInstantRenameBesideAnAddedVirtualColumn`.

**Cost.** As for other instant statements, the account cannot see that a table has used all 64 row versions. MySQL then copies it, and a zero date fails the revert on that shard instead of in the check.
