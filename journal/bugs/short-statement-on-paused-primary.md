# A short statement committed on a paused primary

**Found by** an independent tester (a model): a statement with some tens of milliseconds left became an errant GTID when its replaced primary continued.

**Cause.** The kill needed a poll, a login and a query, all after the server had continued.

**Fix.** `FailoverKill` opens a connection before the statement, and sends `KILL` on it when the server is replaced. The paused server's kernel buffers that, so it is among the first commands that the server executes.
The tester's script then passed in 3 of 3 runs.

**Open.** A server that is paused inside the commit finishes it: the statement is in its binary log, and no `KILL` removes it. An application's write has the same outcome. No client can prevent that, since DDL
has no prepared state. A leader that takes over during the pause has no such connection either, and kills as late as before.

**Test.** `MysqlRolloutSafetyTest`, with a former primary that refuses logins. **Cost.** One more connection for each statement.
