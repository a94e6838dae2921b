# A JSON value whose text is far larger ended each leader

Found by an independent tester (a model). A row event below the limit held a JSON string of control characters, whose text is six times as large. The
leaders ended in turn with `OutOfMemoryError`.

**Cause.** The row's size was checked only after all its text was built.

**Fix.** The buffers for a value and for a row image stop growing above the limit, which stops the shard as any large row does.

**Test.** `MysqlLargeValueTest.jsonWhoseTextExceedsTheLimitStopsTheShard`. **Cost.** One comparison when a buffer grows; not measured.
