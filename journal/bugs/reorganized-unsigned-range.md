# Report a reorganized range that may be unsigned

Found by an independent tester (a model).

- Symptom: REORGANIZE PARTITION deleted rows without a refusal.
- Cause: MySQL compares range bounds as signed numbers.
- Fix: a numeric last bound on a table with an unsigned column is breaking and refuses readers.
- Test: `ReorganizedRangeTest`.
- Cost: partitioning is not recorded, so this also applies if all rows stay. A column that some unique key lacks cannot partition the table, and does not count. Speed was not measured.
