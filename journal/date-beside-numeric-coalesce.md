# Prepared `date_column >= IFNULL(?, 0)` was refused

- **Found by** an independent tester (a model).
- **Symptom.** Error 1235 for "20200102", which 0.4.0 answered as MySQL does.
- **Cause.** The argument [becomes a number](string-beside-computed-number.md), as in MySQL, and a date was never compared with a number.
- **Fix.** A constant numeric `COALESCE` is converted if it is 0 or has all the digits of a valid value of the column.
- **Left.** Other numbers stay refused, as documented. MySQL reads "2020-01-02" there as 2020 and selects every row, which 0.4.0 did not.
- **Test.** `NumericDifferentialTest.numericCoalesceIsComparedWithTheDigitsOfADate`.
- **Cost.** The comparison uses no index.
