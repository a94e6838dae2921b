# A forked primary's write was saved through the demoted primary

Found by `MysqlForkTest.reusedGtidOfAFormerPrimaryIsAFork`, which failed once under load: the first write after a switchover to a forked server was saved.

**Cause.** Only the server whose binary log was read had its anchors checked. Roles are polled every 500 ms, and within that time the demoted primary can
relay its successor's writes.

**Fix.** When the transactions' origin changes to another server of the shard, that server's anchors are checked before anything of it is saved.

**Left.** An origin that does not answer, or has a wrong setting, is checked only once it is followed.

**Test.** `MysqlForkTest.relayedWriteOfAForkedServerIsNotSaved`. **Cost.** One file scan for each anchor, once for each such origin and connection; not measured.
