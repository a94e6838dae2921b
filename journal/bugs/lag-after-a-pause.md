# A resumed replica reported no lag

- **Found by** an independent tester (a model).
- **Symptom.** A paused replica that resumed in a partition answered `@replica` reads beyond `max_replica_lag`.
- **Cause.** It counted its lag from the arrival of messages that had waited in its socket. A primary did the same with replies, and a slow link had the same effect. Only routers checked the limit, by heartbeats that can be old.
- **Fix.** Contact counts from the sending of the member's own answered probe (`ContactTracker`). A server checks the limit for each read.
- **Left.** Contact with a 0.4.0 peer counts from its arrival.
- **Tests.** `ContactTest`, `QueryGuardTest`.
- **Cost.** Protocol revision 2: peer tags 70 and 71, eight small messages for each shard and `election_timeout`. Not measured.
