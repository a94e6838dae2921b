# An assignment stored other values than MySQL

- **Found by:** an independent tester (a model).
- **Symptom:** `SET label = weight` stored the FLOAT 1234567.875 as `1234570`, and `SET label = COALESCE(price, 'none')`
  stored `19.989999771118164`.
- **Cause:** Every copy of a column used the rules of `ALTER TABLE`, and a `COALESCE` of string type passed its number on
  unconverted.
- **Fix:** Numbers copied to short strings, labels, `BIT` and `JSON`, and strings copied to `BIT`, follow `INSERT`. An
  assigned `COALESCE` with a string operand formats its number. Conditions are unchanged: a server cannot tell a string
  literal from a prepared argument, which MySQL gives the other operand's type.
- **Test:** `NumericDifferentialTest.assignmentsConvertOtherColumnsAsMySqlDoes`.
- **Cost:** Copying a number to a `JSON` column is error 3140, as in MySQL. Speed was not measured.
