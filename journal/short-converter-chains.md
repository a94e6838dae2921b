# A few changes of many large definitions exhausted a server's heap

Found by an independent tester (a model), with 100 tables, `ENUM`s of 3,000 labels and 128 MB.

**Cause.** Old rows retain their definitions. Chains of under eight converters were exempt from the limit, whatever their size.

**Fix.** They are exempt only up to 256 KiB, which seven changes of an ordinary table do not reach. That much for each table remains outside the budget.

**Cost.** A table with a very large definition has its rows rewritten sooner.

**Test.** `RowFormatsTest`. Two smaller cluster tests passed without the fix, and were dropped; only the tester's script exhausts a heap.
