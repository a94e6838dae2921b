# Prepared arguments lost digits

- **Found by:** an independent tester (a model).
- **Symptom:** With PDO, which sends strings, `balance = balance + ?` stored a wrong `DECIMAL` or `BIGINT`. A `FLOAT` argument was
  stored in a string column with 6 digits.
- **Cause:** A string argument was evaluated like a string literal, as a `DOUBLE`. A `FLOAT` argument was formatted like a `FLOAT`
  column.
- **Fix:** The router converts a string argument to an exact number where MySQL types its placeholder so: in arithmetic whose
  other operands, or else whose assigned column, are exact (`ExactParameters`). A stored `FLOAT` value is first widened to
  `DOUBLE`.
- **Rejected or guessed wrongly:** The report expected the same of `DOUBLE` arguments, which `mysql2` sends. MySQL 8.4.2 computes
  those as `DOUBLE` and loses the same digits, so they are unchanged.
- **Test:** `NumericDifferentialTest.preparedArgumentsKeepTheirDigits`.
- **Cost:** An execution with a string argument looks up its table's definitions. Not measured.
