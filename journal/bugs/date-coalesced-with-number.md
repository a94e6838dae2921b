# Prepared `IFNULL(date_column, 0) < ?` was refused

- **Found by** an independent tester (a model).
- **Symptom.** Error 1235, or 1292 in a write.
- **Cause.** [The typing of arguments](string-beside-computed-number.md) took a date beside a number for a number.
- **Fix.** It is text, as in MySQL.
- **Test.** `NumericDifferentialTest.coalesceOfADateAndANumberKeepsItsStringArguments`.
- **Cost.** None: the types are cached with the statement.
