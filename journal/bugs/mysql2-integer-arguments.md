# mysql2's integer arguments were computed as DOUBLE

Found by an independent tester (a model): `execute("... SET cents = cents * ? / 100", [90])` stored 904 for 1005, where MySQL stores 905.

**Cause.** `mysql2` sends a JavaScript integer as an integer only if the prepare declares an integer parameter. Routers declared `VARBINARY`.

**Fix.** They declare `BIGINT` to that driver, which ignores the declaration for other values. Converting whole doubles in the router would be wrong for JDBC's `setDouble`, which MySQL computes as `DOUBLE`. A tester then found that `ratio = ? / ?` lost digits, as it always had for other drivers. Integer arguments of such a product or quotient are now doubles where MySQL types them so (`NumericDifferentialTest.integerArgumentsTakeTheTypeOfTheirContext`).
Another tester lost two cents in `amount * (? / ?)`, so parameters in arithmetic on other types than integers are declared as before.

**Test.** `StatementReplyTest.mysql2SendsIntegersExactlyAndReadsChangedRows`.

**Cost.** Not measured: each prepare of `mysql2` types its parameters once for each of the table's definitions.
