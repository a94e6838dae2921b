# Generated keys repeated imported ones while the shards' options differed

- **Found by** an independent tester (a model).
- **Symptom.** After `ALTER TABLE ... AUTO_INCREMENT` on a canary, it accepted values that other shards then generated. After an upgrade, valid imports got 1235.
- **Cause.** A shard assumed that all had its option. Checkpoints of earlier releases lack the option.
- **Fix.** A server returns such values instead of storing them. The router asks the shards that could generate them, and repeats the write. An earlier checkpoint's counter, which is no lower, stands in for the option.
- **Failed attempt.** Reading the request's new optional field for reads too consumed the next message of a datagram, which closed connections under load (`DatagramDecodingTest`).
- **Left.** A 0.4.0 router or server makes no check.
- **Tests.** `ExplicitKeyTest`, `WriteRoutingTest`.
- **Cost.** Protocol revision 2: query tags 70, 71 and 73. Such a write executes twice, takes three round trips, and fails with 9002 while the generating shard has no primary.
