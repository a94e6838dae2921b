# An errant widening was a fork after a promotion

Found by an independent tester (a model). It came with `mysql-injected-errant-write.md`.

**Cause.** Only a short list of clauses counted as harmless.

**Fix.** `UnreplicatedStatement` lists those that can change a value, and resolves a new type against the history.

**Test.** `MysqlDivergenceTest.errantDdlThatKeepsAllValuesIsNoFork`. **Cost.** None.
