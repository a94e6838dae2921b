# A purged, injected last transaction was a fork

Found by an independent tester (a model). The shard stopped for good at the next change of leader.

**Cause.** The comparison on another server assumed that the last saved transaction had an effect.

**Fix.** All checks take it from `SourceState.getLastAnchor`.

**Test.** `MysqlResumeTest.injectedLastTransactionThatThePrimaryHasPurgedIsNoFork`. **Cost.** None.
