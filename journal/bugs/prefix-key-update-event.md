# An update beyond a key prefix was streamed as one event with a new key

- **Found by:** an independent tester (a model).
- **Symptom:** With `PRIMARY KEY (owner_id, path(8))` on a `VARBINARY`, a consumer that stores events by key kept the old
  row.
- **Cause:** `KeyCodec.hasSameSpelling` compared only the parts with a collator.
- **Fix:** It compares parts with a prefix too, so the update is a delete and an insert.
- **Test:** `TransactionTest.updateBeyondKeyPrefixIsLoggedAsDeleteAndInsert`.
- **Cost:** Not measured.
