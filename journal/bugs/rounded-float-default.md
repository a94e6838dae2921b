# Read exact FLOAT defaults with the first definitions

Found by an independent tester (a model).

- Symptom: a revert rounded a FLOAT default.
- Cause: SHOW CREATE TABLE has six digits.
- Fix: DEFAULT() is queried. A default that 0.4.0 read stays rounded in the history. A rollout finds that difference at its start, so its revert is refused instead of writing it.
- Test: `FloatDefaultTest`.
- Cost: one query for each nonzero FLOAT default. Speed was not measured.
