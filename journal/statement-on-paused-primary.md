# A statement committed on a primary that was paused in its failover

**Found by** an independent tester (a model). The kill was tried once, and the log then forgot the attempt.

**Fix.** An attempt's connection holds a lock that is named after its id. `FormerPrimaryGuard` kills such connections on a server that is not the primary as soon as it answers,
also after a change of leader. A server that keeps running while it is cut off can still finish the statement: MySQL does not abort DDL whose client is gone.

**Open.** A statement with some tens of milliseconds left commits before any kill arrives. No client can prevent that: the server may be paused inside the commit, and DDL cannot wait for a second
confirmation, as a transaction can. The failover tooling must end such a server instead of resuming it.

**Test.** `MysqlRolloutSafetyTest`. **Cost.** One connection to each replica in each term, and after each failover.
