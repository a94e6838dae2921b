# Statements kept waiting on a shard without a primary

- **Found by** an independent tester (a model).
- **Symptom.** In a long outage, each statement waited for `query_timeout` if none had arrived for a second.
- **Cause.** The router timed an outage only by the statements that noticed it.
- **Fix.** It also counts from when heartbeats stopped announcing a primary.
- **Test.** `WriteRoutingTest.anOutageLastsWhileNoStatementArrives`.
- **Cost.** None.
