# `CHARSET latin1 BINARY` beside `CONVERT TO` got a binary collation

**Found by** a developer (a model), while tracing a seed of `SeededRevertTest`. The history then contradicted the next row event, which stopped the shard.

**Cause.** MySQL keeps a column's `BINARY` attribute under `CONVERT TO` only if the column names no character set. **Fix.** `ColumnResolver` does the same.

**Test.** `DdlFormsTest`. **Cost.** None: one more condition.
