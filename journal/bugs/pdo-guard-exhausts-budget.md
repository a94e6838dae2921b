# PHP connections on many tables were closed without a schema change

- **Found by** an independent tester (a model).
- **Symptom.** With a heap of 64 MB, the 93rd connection that read 2,000 tables got 9001.
- **Cause.** Each charged [its evicted entries](pdo-guard-evicts-layouts.md) to the budget of prepared statements.
- **Fix.** An event loop's connections share the digests (`NameListIds`), and each keeps one bit for an entry.
- **Test.** `StatementReplyTest.phpConnectionsNeedNoBudgetForTheirSelectLists`.
- **Cost.** Not measured: an estimated 256 bytes for each different entry and event loop, outside any budget. Beyond one entry for each 8 KiB of heap, a connection that needs a further one is closed.
