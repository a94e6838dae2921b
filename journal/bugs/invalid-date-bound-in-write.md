# A write took an invalid date in `BETWEEN` or `IN` for the zero date

- **Found by** an independent tester (a model).
- **Symptom.** `DELETE ... WHERE '2020-01-01' BETWEEN '2021-31-12' AND ends` deleted rows, where MySQL gives 1292. Prepared reads with such an argument returned rows, where MySQL returns none.
- **Cause.** [An earlier fix](between-with-mixed-operands.md) applied MySQL's rule for literals in reads to writes and to arguments too.
- **Fix.** A write gets 1292. A read gets 1525 if the invalid date may be a date argument, unless it is empty or all zeros.
- **Test.** `EvaluatorTest.writeRefusesAnInvalidDateBesideADateBound` and `readRefusesAnInvalidDateThatMayBeAPreparedArgument`.
- **Cost.** A server cannot tell a literal from an argument, so `'2020-01-02' BETWEEN day AND '9999'` is refused too. The earlier fix's test now has a computed first operand in that case.
