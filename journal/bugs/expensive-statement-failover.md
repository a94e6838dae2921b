# A failover failed statements with many terms

- **Found by** a model's review of the manual.
- **Symptom.** An autocommit statement with over 32 aggregates, sort keys, `LIKE`s or operands of `CONCAT` got 9004 or 9005, though a failover is promised to show only as latency.
- **Cause.** A router did not resend a statement that might have ended its server. Servers limit each statement's work and memory themselves, and a client's retry of 9004 reached the next server anyway.
- **Fix.** Every statement is resent until `query_timeout`.
- **Test.** `ReadRoutingTest.anExpensiveReadFollowsAFailover` and `WriteRoutingTest.aLostExpensiveWriteFollowsAFailover`, which expected the errors before.
- **Cost.** If an unknown defect lets such a statement end a server, it can end the next one too.
