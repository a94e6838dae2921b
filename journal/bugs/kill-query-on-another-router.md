# `KILL QUERY` cancelled nothing through a load balancer

- **Found by** an independent tester (a model).
- **Symptom.** `setQueryTimeout` threw 9005 when its second connection reached another router.
- **Cause.** A router knew only its own connections.
- **Fix.** It forwards an unknown id to all others, and answers OK only if exactly one has it and has ended its query without effect.
- **Test.** `InterruptedStatementTest.killQueryReachesAConnectionOfAnotherRouter`.
- **Cost.** Router request and response tag 100, not sent to 0.4.0. A silent router delays the answer by 2 s. Ids start at random in 2^30, so two routers can rarely share one; both queries are then cancelled, and the answer is 9005.
