# Check an index over a foreign key without a session

Found by an independent tester (a model).

- Symptom: the rollout stayed queued with a NullPointerException.
- Cause: An index of unknown origin needed a binary log session, which a check lacks.
- Fix: the check assumes that the index stays.
- Test: `ForeignKeyIndexCheckTest`.
- Cost: none known. Speed was not measured.
