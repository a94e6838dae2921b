# DDL continued after its error 9005, and outlasted `query_timeout`

- **Found by** an independent tester (a model).
- **Symptom.** A router that lost shard 0 answered 9005 after 30 s, and the rollout then reached further shards. DDL for a shard without a primary waited for 60 s.
- **Cause.** Only shard 0 can stop a rollout, and DDL had only the timeouts of control calls.
- **Fix.** DDL first needs a primary on each of its shards within `query_timeout`, else it gets 9002. Once its rollout is stored, the client waits for the end.
- **Rejected.** Cancelling at a takeover, which would leave the shards different.
- **Left.** DDL on one shard that fails during the change gets 9005 after a minute.
- **Tests.** `UnreachableStoreTest`, `WriteRoutingTest`.
- **Cost.** One round trip to each shard. A client of a router that is cut off in the middle waits until it reconnects.
