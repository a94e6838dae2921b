# `? / ?` was rounded where MySQL truncates it

- **Found by** an independent tester (a model).
- **Symptom.** `SET int_column = ? / ?` with `mysql2`'s [5, 2] stored 3; MySQL 8.4 and 0.4.0 store 2. `int_column / 2 * ?` was also rounded differently.
- **Cause.** MySQL gives a quotient of only placeholders the type of its context, and divides integers there: [7, 2] gives 3, and `1005 * (? / ?)` with [1, 2] gives 0. 0.4.0 agreed for [5, 2] by chance, because it rounded the double 2.5 to even. A quotient with a typed operand was also taken for an integer, though it is a `DECIMAL`.
- **Fix.** An execution whose arguments in integer arithmetic are all integers uses a second shape, with `DIV` for such quotients (`IntegerQuotients`). A quotient that is stored in a text column keeps its arguments' types, as a tester found.
- **Left.** MySQL prepares a statement again when any argument has an unexpected type, and keeps the new types for later executions. Here each execution is typed by itself.
- **Test.** `NumericDifferentialTest.quotientOfPlaceholdersHasTheTypeOfItsContext`. `StatementReplyTest` expected 9 / 2 to store 5, and now uses 11 / 2.
- **Cost.** A statement that relied on the fraction, which MySQL never kept, must write `1.0 * ? / ?`.
