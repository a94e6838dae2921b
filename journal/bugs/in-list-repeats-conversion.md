# An `IN` list on long latin1 text stalled servers

- **Found by** an independent tester (a model).
- **Symptom.** One row of 60,000 characters and a list of 1,000 strings blocked an event loop for seconds, and caused up to six elections.
- **Cause.** Each comparison checked the whole value against the character set again, but its length was charged once.
- **Fix.** The value is checked once for all text in the list. Any other comparison that may convert it again is charged for its length.
- **Left.** A long run of characters that the collation ignores is still skipped in each comparison without a charge.
- **Test.** `EvaluatorTest.inChargesOnlyRepeatedConversionsOfItsValue` covers the charges. Only the tester's script, which depends on timing, shows the single check.
- **Cost.** A long string beside a long list of numbers or binary strings moves to the worker thread.
