# FLUSH TABLES hid that a promoted server had lost the rows of a MEMORY table

Found by an independent tester (a model), from the code, and reproduced by a developer.

**Symptom.** The shard followed a server whose injected implicit truncation had removed rows, so readers kept them.

**Cause.** A table outside the other server's table cache counted as empty there.

**Fix.** It counts as empty only if that server's truncation is still due. Otherwise its statistics give the count.

**Test.** `MysqlDivergenceTest.injectedTruncationOfAFlushedMemoryTableIsAForkOnlyIfItLostRows`.

**Cost.** A search of the binary log of up to 5 s, only at such a promotion.
