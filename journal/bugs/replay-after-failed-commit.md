# MariaDB Connector/J replayed a transaction whose `COMMIT` had failed

- **Found by** an independent tester (a model).
- **Symptom.** After 9002 from `COMMIT`, `setAutoCommit(true)` got a stopping router's 1053. The driver repeated the writes on another router, and committed them.
- **Cause.** The [reply that clears the replay buffer](replay-after-shutdown-error.md) was used only in autocommit mode after an OK.
- **Fix.** It is also used if no statement has succeeded since a `40001`.
- **Later.** [A broken connection](replay-after-broken-connection.md) had the same effect.
- **Test.** `WriteReplayTest.aStoppingRouterCausesNoReplayOfARolledBackTransaction`.
- **Cost.** Such a connection gets 1053 as `HY000`, and fails once more before the driver replaces it.
