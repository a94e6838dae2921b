# Two transactions committed one briefly held unique value

- **Found by:** an independent tester (a model).
- **Symptom:** A transaction inserted `'draft'` and later replaced it, while another committed `'draft'`. Both committed, and a
  mirror with the same unique key rejected the stream.
- **Cause:** The check at `COMMIT` examined each row's final value, but the log holds every intermediate row.
- **Fix:** `UniqueKeys.check` applies all changes in their order.
- **Rejected or guessed wrongly:** Logging only each row's net change would alter the events that consumers get, and has no valid
  order for a swap of two values.
- **Test:** `TransactionTest.commitOfBrieflyHeldDuplicateIsRolledBack`; `TransactionModelTest`.
- **Cost:** One check for each change instead of each row. Not measured.
