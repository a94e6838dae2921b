# A message that outlasted a timeout was requested again for ever

- **Found by** an independent tester (a model).
- **Symptom.** At 3 MB/s a replica never passed an entry of 20 MB, and at 2.5 MB/s a reader never passed a transaction of 12 MB.
- **Cause.** Timeouts measured the time between whole messages. Heartbeats waited behind the large one, so the receiver closed the connection.
- **Fix.** Arriving bytes count as progress for peers, readers and remote calls, which backups use. The receiver answers meanwhile, so the primary keeps its quorum, and it postpones repeated requests for repairs and checkpoints.
- **Pitfall.** A replica that counts bytes as heartbeats would report no lag. Its lag therefore runs from the last whole message.
- **Tests.** `SlowReplicationTest`, `ShardReaderTest`, `CallTimeoutTest`. The postponed retries have no test.
- **Cost.** Up to two small messages per 50 ms while a large one arrives.
