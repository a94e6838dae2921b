# Routers kept using a deposed primary

- **Found by** an independent tester (a model).
- **Symptom.** `@replica` reads from a cut-off former primary exceeded `max_replica_lag` without bound. Inserts with generated keys still went to its shard, and failed.
- **Cause.** A router keeps its primary until it learns of a later term, and judged it only by its answers to pings. The server also counted its lag from the moment that it stepped down, which omitted a pause before that.
- **Fix.** Both choices require heartbeats that announce the role. Otherwise a replica read asks that server for a linearizable read, which only a real primary answers. A former primary's lag starts at its last follower's reply.
- **Tests.** `DeposedPrimaryTest`, `AvailabilityTest.lagOfADeposedPrimaryIncludesItsPause`.
- **Cost.** Such reads fail with 9002 instead of returning old rows. Speed was not measured.
