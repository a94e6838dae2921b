# A repair renamed another column to a missing one

**Found by** an independent tester (a model). 0.4.0 does it too.

**Symptom.** The file renames `price` to `cost` and back, then adds and drops another `cost`. On a shard that had lost `price`, `--file --repair` renamed the second `cost` to `price`.

**Cause.** The shard was matched with the closest state of the file by name, although its column's former names were those of another column of the file.

**Fix.** `IntendedSchema.requireUnambiguousNames` refuses that rename. Two columns of the file with equal lists of names are still told apart only by generation and by the closest state.

**Tests.** `RepairTest.laterColumnOfATemporaryNameIsNotRenamed` and `renamedColumnIsNotRenamedToItsSuccessor`.

**Cost.** A shard that was loaded from a dump, or whose column was renamed by hand, is not repaired if the column's names happen to equal those of another column of the file.
