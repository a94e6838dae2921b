# A failover after a key change blocked all tables

- **Found by** an independent tester (a model).
- **Symptom.** After a primary-key change and a second `ALTER`, the next primary took no write for seconds.
- **Cause.** A replica must finish moving the rows before it applies the second change, and it paces that work. The primary waited only for its own move.
- **Fix.** Replicas report a move in progress, and the primary logs the table's next change only when none does. While it waits, they stop pacing; without that, the scenario with 800,000 rows took about 100 s.
- **Test.** `RekeyingReplicaTest`.
- **Cost.** Protocol revision 2: peer tag 72. That change waits for the slowest replica.
