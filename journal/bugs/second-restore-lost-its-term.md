# A second restore gave up its term

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** In the simulator, a restored member took the term of two restarted peers from an earlier restore. Had they been rebuilt from it, the shard could have reused discarded positions.

**Cause.** `mayDiscardTerm` took any high term for a continuation of this restore.

**Fix.** It also requires a peer that has started and recovered since this restore, as its uptime shows.

**Test.** `RestoredTermTest`.

**Cost.** A restored disk that joins peers of 0.4.0 late keeps its term, so their routers exit once.
