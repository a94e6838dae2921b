# An instant statement was predicted to copy the table

**Found by** a developer (a model), with further seeds of `SeededRevertTest`.

**Symptom.** A revert that restores a plain and a virtual column was refused for a zero date. `RenameCheck` also passed such a statement if it renamed a referenced column, which breaks that foreign key.

**Cause.** `AlterCost` predicted a copy for every new virtual column before another one or a functional index. MySQL adds it instantly if the statement also adds a stored column.

**Fix.** `RenameCheck` takes such a statement as possibly instant, and refuses it.

**Tried and undone.** `AlterCost` predicted the instant change. A second tester (a model) showed that MySQL still copies some tables for it, so a blocking copy was not announced, and a revert failed halfway.
A definition does not show whether an instant change is available, so the copy is assumed again; see the known issue `revert_is_refused_for_assumed_copy`.
Seed 736 is another case: a new collation for a column whose index the statement drops.

**Test.** `RevertFormsTest.findsAnInstantRenameBesideAnAddedVirtualColumn`. **Cost.** None.
