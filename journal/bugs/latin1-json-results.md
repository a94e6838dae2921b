# JSON was garbled on latin1 connections

- **Found by:** an independent tester (a model).
- **Symptom:** `café` was read as `cafÃ©`, and writing the document back stored that.
- **Cause:** Results had JSON in UTF-8, on the wrong assumption that all drivers decode it so.
- **Fix:** JSON is converted to `character_set_results`, as in MySQL. Connector/J sets that to NULL and gets UTF-8.
- **Test:** `CollationTest.jsonIsSentInTheCharacterSetOfResults`.
- **Cost:** A document that latin1 cannot represent is an error on such a connection, like other text.
