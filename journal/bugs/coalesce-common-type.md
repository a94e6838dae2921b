# COALESCE kept the type of the operand that supplied its value

Found by independent testers (models): `COALESCE(stock, '9') < '10'` matched a stock of 3, and `IFNULL(1, grade)` stored an `ENUM`'s first label instead of `'1'`.
`CONCAT` of a column failed with 1235 once a compatible change had widened it from `INT` to `DECIMAL`.

**Cause.** The evaluator types values by their Java class. Only numbers were converted to the common type, and only columns could be formatted.

**Fix.** `OperandKind` gives the common kind, and `OperandText` formats any operand with MySQL's digits, for both functions.
That alone would have broken `COALESCE(stock, ?) < ?` for drivers that send every argument as a string, since MySQL types a placeholder from its neighbours. `CoalescedParameters` does so too.
A tester then got text comparisons through a 0.4.0 router, which converts nothing, and from an argument such as `''`. A request now says whether its strings are known to be text; otherwise they do not affect the type.

**Cost.** `COALESCE` of a `TIME` and a date, or of a `BIT` and a string, gets 1235. `CONCAT(SUM(x))` of a `FLOAT(M,D)` has the column's scale, where MySQL prints all digits. The time per row was not measured.

**Tests.** `NumericDifferentialTest.coalesceAndConcatConvertOperandsAsMySqlDoes` and `stringArgumentOfCoalesceTakesTheTypeOfTheColumn`, against MySQL. Both failed before.
