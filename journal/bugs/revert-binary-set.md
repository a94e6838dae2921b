# Test the bits of a binary SET as a number

Found by an independent tester (a model).

- Symptom: a revert replaced a numeric label of a binary SET.
- Cause: MySQL shifts the bytes of a binary string.
- Fix: the condition casts the column to UNSIGNED.
- Test: `RevertFormsTest`.
- Cost: none known. Speed was not measured.
