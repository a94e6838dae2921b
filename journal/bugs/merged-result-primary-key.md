# A result of several shards was not updatable

- **Found by** an independent tester (a model).
- **Symptom.** Connector/J refused `updateRow`.
- **Cause.** Merged columns lacked the primary-key flag.
- **Fix.** They take it from the table's definitions.
- **Test.** `StatementReplyTest.resultOfSeveralShardsIsUpdatable`.
- **Cost.** Not measured: one lookup of the table's definitions for each column of a merged result.
