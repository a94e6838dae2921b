# An injected empty transaction was taken for a fork

Found by an independent tester (a model). If the last saved transaction was an empty one, injected for a replica's errant `FLUSH PRIVILEGES`, promoting
that replica stopped the shard.

**Cause.** The last saved transaction was compared by its commit time alone, without the other anchors' exception for two transactions without an effect.

**Fix.** It has the same exception. So that this hides no fork, the anchors before the first definitions record whether they have an effect, and the last
transaction with an effect of the same origin is compared too.

**Test.** `MysqlForkTest.injectedLastTransactionIsNoFork`. **Cost.** One more file scan at a connection if the last transaction has no effect; not measured.
