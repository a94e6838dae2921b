# FLOAT(M,D) was compared and computed without its scale

- **Found by:** an independent tester (a model).
- **Symptom:** For a `FLOAT(8,2)` column, `price = 19.99` found no row, `DELETE ... WHERE price <> 19.99` deleted that price, and
  `SUM(price)` had 15 decimals.
- **Cause:** Every approximate number was compared and reported as a plain `DOUBLE`.
- **Fix:** `NumericScale` infers each expression's scale by the rules that MySQL 8.4.2 showed. Two numbers with fixed scales are
  equal within half a unit of the last digit, except in `BETWEEN` and in `IN` with several values. In `WHERE`, a literal beside a
  column is converted to that column's `FLOAT` or `DOUBLE` instead. Results declare their scale, and only the text protocol rounds
  them.
- **Rejected or guessed wrongly:** One tolerance everywhere differs from MySQL, where `WHERE amount = 1.14` misses the
  1.1400000000000001 that a `DOUBLE(10,2)` stores. The guess that `DISTINCT` rounds was wrong.
- **Test:** `NumericDifferentialTest`, against MySQL.
- **Cost:** Unequal approximate numbers need their scales. A `DOUBLE(M,D)` key is not used for a computed constant. Not measured.
  The plan format is unchanged.
