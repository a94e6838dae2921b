# `SHOW VARIABLES` printed flags as numbers

- **Found by** an independent tester (a model).
- **Symptom.** `autocommit` was 1, where MySQL prints `ON`.
- **Cause.** It used the value of `@@name`.
- **Fix.** Flags are printed as `ON` and `OFF`.
- **Test.** `StatementReplyTest.showVariablesPrintsFlagsAsWords`.
- **Cost.** None in time. A script that compared the value with 1 or 0 must use `ON` or `OFF`.
