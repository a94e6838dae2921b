# A few changes of many large definitions exhausted a server's heap

Found by an independent tester (a model), with 100 tables, `ENUM`s of 3,000 labels and 128 MB.

**Cause.** Old rows retain their definitions. Chains of under eight converters were exempt from the limit, whatever their size.

**Fix.** They are exempt only up to 256 KiB, which seven changes of an ordinary table do not reach.
That was not enough: 1,100 tables with 220 labels each still ended two servers of 128 MB. The exemption now also ends at a quarter of the size of the table's rows, which bounds the sum over all tables.
Ending it at four times the table's share was tried first. A tester showed that the first `ADD COLUMN` then rewrote a large table, and so aborted the snapshots of other transactions.
A table still retains the definition before its latest change until its next one.

**Cost.** A table with a very large definition has its rows rewritten sooner, and so do the small tables of a shard that has very many for its heap. Not measured.

**Test.** `RowFormatsTest`. Two smaller cluster tests passed without the fix, and were dropped; only the tester's script exhausts a heap.
