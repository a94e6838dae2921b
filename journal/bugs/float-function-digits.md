# Two functions of a `FLOAT` had other digits than in MySQL

- **Found by** an independent tester (a model).
- **Symptom.** `COALESCE(weight, 0)` gave 1.100000023841858 for 1.1. `CONCAT(SUM(price))` was rounded to the column's scale.
- **Cause.** MySQL combines `FLOAT` and an integer to `FLOAT`, except for `INT` and a preceding `BIGINT`, and formats a `SUM` without its scale.
- **Fix.** `ResultTypes` and `ExpressionBinder` follow both rules. Shards send such sort keys and aggregates as `DOUBLE`, so that a merge loses no digit.
- **Test.** `NumericDifferentialTest.functionsOfAFloatHaveTheDigitsOfMySql`.
- **Cost.** Not measured: such a sort key or aggregate takes eight bytes instead of four in a partial result.
