# A router kept its view across a restore

- **Found by** an independent tester (a model).
- **Symptom.** A router that ran while its servers were restored listed lost tables. After a lost swap of two names, `@replica` returned the other column's values.
- **Cause.** Views compare log indexes, which a restore lowers and then reuses. The restored servers looked like lagging replicas.
- **Fix.** A term that rises by 100,000 or more at once means a restore. The router never uses that heartbeat, and exits. It also ignores a server whose term is that far behind.
- **Rejected.** Detecting a primary whose schema index is below the view's, which misses a reused index. Resetting the view, which must never go back.
- **Left.** Until it reaches a restored server, the router has its old view with `connected` at 0.
- **Test.** `RestoredShardTest`.
- **Cost.** A router that misses 100,000 elections of one shard exits too.
