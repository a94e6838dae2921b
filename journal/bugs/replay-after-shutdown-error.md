# MariaDB Connector/J repeated a committed write after error 1053

- **Found by** an independent tester (a model).
- **Symptom.** With `transactionReplay`, each stop of a router applied each connection's last autocommit write again.
- **Cause.** The driver keeps its last successful statement for replay, assumes a transaction after any error, and replays after SQLSTATE class 08.
- **Fix.** In autocommit mode after an OK, the error follows an empty result, which clears that buffer. It has `HY000`, since the driver would also repeat a partly executed batch. A connection that is idle, or prepares, is closed without it.
- **Left.** The driver does the same on any server if a connection breaks after an error or in a transaction begun with SQL.
- **Test.** `WriteReplayTest`.
- **Cost.** Such a connection fails once more before the driver replaces it.
