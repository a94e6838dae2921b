# One table of drivers, and no exemption for unnamed clients

**Problem.** After a retryable error has rolled back a transaction, a driver that queues statements would autocommit the rest. `RollbackGuard` refused those, but exempted clients without `_client_name`, so `mysql2` with `-CONNECT_ATTRS` lost atomicity.

**Decision.** `Driver` lists what is known of each driver, and an unknown or unnamed one is assumed to queue. The guard's three flags for JDBC batches were a chain, and are now one state.

**Rejected: one failed state for all clients,** which refuses every write until `ROLLBACK`. It is as strict, and half the size. But MySQL lets a client retry after a deadlock without `ROLLBACK`, and a synchronous client that does so is right. It would get 1213 until its connection closed. So the exemption of known synchronous drivers and the queue's timeout stay.

**Test.** `StatementReplyTest.queuedWritesOfAnUnknownDriverDoNotRunOutsideTheirTransaction`.
