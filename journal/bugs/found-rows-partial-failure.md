# Error 9007 although no row changed

- **Found by** an independent tester (a model).
- **Symptom.** With `CLIENT_FOUND_ROWS`, an `UPDATE` that changed nothing on one shard and failed on another got 9007.
- **Cause.** The router took a count of matched rows as an effect.
- **Fix.** The server marks a result whose rows only matched.
- **Left.** A 0.4.0 server does not mark it.
- **Tests.** The router's `MultiShardWriteTest`.
- **Cost.** Protocol revision 2: one byte in such a result.
