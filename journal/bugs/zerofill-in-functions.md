# `MAX` and `COALESCE` padded a `ZEROFILL` column

- **Found by** an independent tester (a model).
- **Symptom.** They returned 00007, where MySQL returns 7.
- **Cause.** The result had the column's whole type.
- **Fix.** It drops `ZEROFILL`.
- **Test.** `StatementReplyTest.functionsDoNotPadAZerofillColumn`.
- **Cost.** None: only the type in the cached plan changed.
