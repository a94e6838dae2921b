# A string argument of `COALESCE` beside a `YEAR` or a numeric literal

- **Found by** an independent tester (a model).
- **Symptom.** `COALESCE(year_column, ?) = ?` with "9" twice missed the NULL row. `COALESCE(?, 0) < ?` with "9" and "10" was false.
- **Cause.** The first argument was converted to the year 2009. Only columns and calls gave `COALESCE` a type.
- **Fix.** Beside a `YEAR` the argument is a plain number. Without a column, the first literal gives the type.
- **Cost.** `COALESCE(?, 0) <> ''` got 1235 until [a further fix](coalesce-beside-empty-string.md). Keeping the argument as text there was tried and undone: it made the condition true for "0", where MySQL's is false.
- **Test.** `NumericDifferentialTest.stringArgumentIsANumberBesideAYearOrANumericLiteral`.
