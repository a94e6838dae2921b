# A literal's string was read as an alias

- **Found by:** an independent tester (a model).
- **Symptom:** `SELECT DATE '2001-01-01'` returned the column `date`, and `SELECT 'a' 'b'` returned `a`.
- **Cause:** Temporal literals were refused only before a lifted parameter, and the select list's literals are not lifted.
- **Fix:** They are refused before a string too, and adjacent strings are concatenated.
- **Test:** `NumericDifferentialTest.stringInLiteralIsNoAlias`.
- **Cost:** None.
