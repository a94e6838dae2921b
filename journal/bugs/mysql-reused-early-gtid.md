# A restored server that reused an early GTID was followed

Found by an independent tester (a model). The server wrote once, replicated its own later transactions, and was promoted.

**Cause.** Only the last transactions of each origin were compared, and those were the right ones.

**Fix.** If a server has received its own anchor by replication, a bisection finds its last local transaction before it. One that is newer than the
anchor is a fork.

**Left.** The server must still have the reused transaction in its binary log.

**Test.** `MysqlResumeTest.reusedEarlyGtidOfARestoredServerIsAFork`. **Cost.** For such a server, one file scan for each step of the bisection.
