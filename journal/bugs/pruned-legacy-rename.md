# `SELECT *` omitted a column whose rename was pruned

- **Found by** an independent tester (a model).
- **Symptom.** A column that 0.1.0 had renamed on one shard counted as dropped on the other.
- **Cause.** The router omitted such a column unless a history showed the rename.
- **Fix.** If the history is incomplete, it omits the column only if the other shard has recorded its drop.
- **Test.** `LegacyRenamesTest`.
- **Cost.** A partial drop of such a column gives 9001 for `SELECT *` once its record is gone, until the drop is completed.
