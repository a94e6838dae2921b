# A two-replica read missed a write after its error 9005

- **Found by** an independent tester (a model).
- **Symptom.** With slow links between the servers, a read after 9005 returned the old row, and the retry applied the write twice.
- **Cause.** Only the primary had the entry. The replicas still received its older messages, so they answered.
- **Fix.** The primary's heartbeat reports the age of its oldest unapplied proposal, and routers start no two-replica read while that exceeds a tenth of `query_timeout`. Heartbeats are 2 s apart, so a router also starts none for `query_timeout` after its own 9005. A check on the replicas would need synchronized clocks.
- **Left.** A read through another router, if that router has no heartbeat from the primary, or the write was logged in the last 3 s.
- **Tests.** `QuorumReadRoutingTest`. The server's heartbeat field has no Java test.
- **Cost.** In those periods, reads wait for the primary. Not measured.
