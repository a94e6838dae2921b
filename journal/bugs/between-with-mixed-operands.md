# `BETWEEN` with strings beside a number or a date matched wrong rows

- **Found by** an independent tester (a model), and a comparison of about 100,000 predicates with MySQL 8.4.
- **Symptom.** `'5' BETWEEN grade AND stock` and `grade BETWEEN 1 AND '10'` compared an `ENUM` by its label, not its number. `'2020-01-02' BETWEEN IFNULL(day, 'none') AND NOW()` missed rows. `'10' BETWEEN '' AND 20` got 1235. An index hid rows of `label BETWEEN '5' AND IFNULL(stock, 0)`.
- **Cause.** [The typing of both bounds](between-with-text-bound.md) ignored column types and hexadecimal literals, applied only to some statements, and compared invalid dates as text. Key ranges took each bound by itself.
- **Fix.** Each string is converted by its own type. Text that cannot be a date is the zero date, or NULL as an argument of `COALESCE`. Other invalid dates, such as `'2020-02-30'`, get error 1525. A text key is not searched if a bound is a number or a date. An `IN` that compares a string with both dates and numbers is refused.
- **Left.** MySQL's own answer changes with an index on a string column that is a bound beside a date. Schemalog always gives the answer without the index.
- **Test.** `NumericDifferentialTest.stringsBesideATypedBoundAreConvertedByTheirOwnType`, `textIndexIsNotSearchedForANumericRange` and `invalidDateArgumentIsNullUnlessItHasAZeroPart`.
- **Cost.** Those ranges scan the table, and a few statements that matched MySQL by chance are refused. The time per row was not measured.
