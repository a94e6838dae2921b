# Read exact FLOAT defaults with the first definitions

Found by an independent tester (a model).

- Symptom: a revert rounded a FLOAT default.
- Cause: SHOW CREATE TABLE has six digits.
- Fix: DEFAULT() is queried. A NOT NULL column of an empty table, and definitions that 0.4.0 read, stay rounded.
- Test: `FloatDefaultTest`.
- Cost: one query for each nonzero FLOAT default. Speed was not measured.
