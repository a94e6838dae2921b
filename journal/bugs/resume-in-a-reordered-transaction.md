# A large transaction lost and repeated rows when it resumed on another server

Found by an independent tester (a model), who killed the servers inside a 60 MB transaction and then switched the primary.

**Cause.** The new leader skipped as many rows as the log held. A replica logs the rows of a keyless table in the order of its own scan.

**Fix.** The leader reads the saved rows back from the shard's log, and `RowDifference` subtracts them by content. It walks both in step, so only rows
out of order take memory. Rows that the server lacks stop the shard before anything is appended. A checksum in the state was the alternative, but
could only have stopped the shard.

**Test.** `ReorderedResumeTest`. **Cost.** A resumed transaction is hashed and spooled twice; not measured.
