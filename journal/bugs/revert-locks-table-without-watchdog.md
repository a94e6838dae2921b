# At `max_connections`, a revert's table lock had no timeout

**Found by** reading, after a lead from an independent tester (a model).

**Cause.** The watchdog connected 50 ms after the statement began, when the queries that wait for the lock may have taken all connections. An account's own limit, error 1203 or 1226, failed the shard.

**Fix.** Before a table is locked, the watchdog has its connection. A refused connection makes the shard wait.

**Test.** `AttemptWatchdogTest`; the two error numbers have none. **Cost.** One more connection for such a statement that ends within 50 ms.
