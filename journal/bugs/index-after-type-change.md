# ADD INDEX after a type change blocked other tables, or failed with 1114

- **Found by:** an independent tester (a model).
- **Symptom:** Inserts into an unchanged table waited 0.9 s. With inserts into the indexed table, the change failed at 10% of
  the storage.
- **Cause:** A type change leaves the table's size unmeasured, and only a margin of growth is admitted until it is measured.
  The new index used all of that margin, and its validation took the exhausted margin for a full store.
- **Fix:** A rewrite gets half of the margin and then does the measurement in its own slices. A write during validation fails
  it only at the real limit.
- **Test:** `StorageBudgetTest.indexAfterTypeChangeNeitherFailsNorBlocksWrites`.
- **Cost:** The index waits for the measurement earlier; not measured.
