# DDL on one shard ran after its error 9005

- **Found by** an independent tester (a model).
- **Symptom.** A partition held a `TRUNCATE` on `orders:0` for over 91 s. It ran afterwards, and deleted rows that were acknowledged after its 9005.
- **Cause.** A change outside a rollout had neither a fence nor a deadline.
- **Fix.** Each attempt reads the server's clock, and carries a deadline 29 s later, which the server checks until it logs the change. Repetitions extend it, so long validations finish. The router gives 9005 only after 30 more seconds without an answer.
- **Left.** DDL on `orders` is a rollout, which another router finishes after the 9005. There is no deadline to or from a 0.4.0 node.
- **Tests.** `WriteDeadlineTest`, for the server.
- **Cost.** Protocol revision 2: control tag 62, and one more round trip for such DDL. Not measured.
