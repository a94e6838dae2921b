# A two-replica read missed a write after its error 9005

- **Found by** an independent tester (a model).
- **Symptom.** With slow links between the servers, a read after 9005 returned the old row, and the retry applied the write twice.
- **Cause.** Only the primary had the entry. The replicas still received its older messages, so they answered.
- **Fix.** The primary's heartbeat reports the age of its oldest unapplied proposal, and routers start no two-replica read while that exceeds a tenth of `query_timeout`. Heartbeats are 2 s apart, so a router also starts none for `query_timeout` after its own 9005. That left reads through other routers. A replica now needs a lease: an answered probe, at most half of `query_timeout` old, whose last index it has committed. A primary logs a write that is closer to its deadline only after a replica has given up its lease.
- **Rejected.** A later 9005 breaks `query_timeout`; an earlier deadline fails long statements and slow failovers.
- **Left.** A shard with a 0.4.0 server has only the routers' checks.
- **Tests.** `QuorumReadRoutingTest`, `ContactTest`, `WriteDeadlineTest`. The server's heartbeat field has no Java test.
- **Cost.** In those periods, reads wait for the primary. A late write waits for one more round trip. Not measured.
