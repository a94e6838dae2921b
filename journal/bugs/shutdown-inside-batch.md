# A stopping router ended a batch of MariaDB Connector/J in its middle

- **Found by** an independent tester (a model).
- **Symptom.** The driver reported 250 successful entries where 385 were stored, or none where 17 were.
- **Cause.** A socket read that ended inside a packet left no queued input, so the connection counted as idle. After any error, the driver counts all the entries that it sent together as failed.
- **Fix.** An incomplete packet of that driver counts as work in progress.
- **Left.** The driver's counts after a broken connection or a duplicate key, which are the same on MySQL 8.4. A client that stalls exactly between two packets cannot be told from an idle one.
- **Test.** `WriteReplayTest.aStoppingRouterFinishesABatchThatArrivesInParts`.
- **Cost.** A client that never completes its packet delays the router's exit to 12 s, and gets no 1053.
