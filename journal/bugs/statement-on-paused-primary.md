# A statement committed on a primary that was paused in its failover

**Found by** an independent tester (a model). The kill was tried once, and the log then forgot the attempt.

**Fix.** An attempt's connection holds a lock that is named after its id. `FormerPrimaryGuard` kills such connections on a server that is not the primary as soon as it answers,
also after a change of leader. A server that keeps running while it is cut off can still finish the statement: MySQL does not abort DDL whose client is gone.

For a statement with less time left, see `short-statement-on-paused-primary.md`.

**Test.** `MysqlRolloutSafetyTest`. **Cost.** One connection to each replica in each term, and after each failover.
