# A replayed foreign key kept the former names of its parent

**Found by** a developer (a model), with `RepairFormsTest`. After a migration renamed a referenced table or column, `schema replay` printed the old name, `schema diff --file` showed drift
on shards that had run that file, and a repair created the child with a parent that did not exist.

**Cause.** Only the reader of the binary log made foreign keys follow renames. **Fix.** Replay uses the same code, now `ParentRenames`.

A second tester (a model) found that a repair then left out the child of a parent that it renames. It now compares the foreign keys that the child has after that rename.

**Test.** `RepairFormsTest`. **Cost.** Not measured: each replayed rename visits all tables.
