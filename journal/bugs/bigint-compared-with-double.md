# A double above 2^53 matched several `BIGINT` keys

- **Found by** an independent tester (a model).
- **Symptom.** `id = 9007199254740992e0` also selected 9007199254740993.
- **Cause.** Both sides were compared as doubles. MySQL converts the constant to the column's type: a literal by its binary value, an argument by its shortest decimal digits.
- **Fix.** `Comparisons` converts the literal, and `PreparedQuery` the argument. A tester found that MySQL converts neither 2^64 nor a constant beside an aggregate.
- **Test.** `NumericDifferentialTest.constantDoubleIsComparedWithABigintExactly`.
- **Cost.** A 0.4.0 server still compares the literal as a double.
