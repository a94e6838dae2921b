# A sink took a new `ENUM` label for an index

Found by an independent tester (a model).

**Symptom.** After `ENUM('0','1')` got the label `'2'`, the JDBC sink stored `'1'` for it.

**Cause.** The sink never alters its column, and MySQL reads an unknown number as an index.

**Fix.** Such a label, one that differs only in case, or a change to a type without labels needs `accept.type.changes`.

**Test.** `DdlEffectsTest.labelThatASinkWouldReplaceFailsInAStatementAndBetweenShards`.

**Cost.** `ENUM` to `VARCHAR` now stops the task until the sink's column is altered.

**Later finds** of a tester (a model), shown by `DdlEffectsTest`. A dropped column returned with other labels; the offset now keeps their hash code. A sink's `JSON` column normalized
the text of a later `TEXT`; that change fails the task too. A sink's short `VARCHAR` [cut trailing spaces](kafka-trailing-spaces.md).
