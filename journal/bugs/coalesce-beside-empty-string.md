# `COALESCE(?, 0) <> ''` got error 1235

- **Found by** an independent tester (a model).
- **Symptom.** 0.4.0 answered such conditions, mostly as MySQL does.
- **Cause.** [Typing the argument](coalesce-year-and-literal.md) made it a comparison of a number with a string that is none, which was refused.
- **Fix.** [That string is converted](string-beside-computed-number.md), as is a string column beside a numeric `COALESCE`. `LIKE` formats the value of `COALESCE`.
- **Left.** A `COALESCE` of dates beside a string column gets 1235, like a date column.
- **Test.** `NumericDifferentialTest.numericCoalesceIsComparedWithAnyStringAsANumber`, which replaces a test that expected 1235.
- **Cost.** `string_key = COALESCE(?, 0)` compares numbers, so it uses no index and all shards. A 0.4.0 server still answers 1235.
