# A revert dropped a column that a later trigger or view used

**Found by** an independent tester (a model): each `INSERT` then failed. **Cause.** The history has neither, so they were no conflicting later change.

**Fix.** `DependentObjects` reads them from the primary before any shard changes, and the revert needs `--allow-breaking`.

**Left.** MySQL hides both from an account without `TRIGGER` and `SHOW VIEW`. Requiring those would refuse every revert of an existing installation, and `TRIGGER` also allows creating triggers.
See the known issue `revert_drops_column_of_later_trigger`. Routines, and triggers of other tables, are not read.

A second tester (a model) found that the first version missed a view that names no column and a trigger's query of its own table, and confused the aliases of a `UNION`. The next version took a trigger's strings and variables for columns. The text is still matched, not parsed.

**Test.** `RevertFormsTest.breakingALaterTriggerOrViewNeedsTheFlag`. **Cost.** Not measured: two queries of `information_schema` for each table that loses a name.
