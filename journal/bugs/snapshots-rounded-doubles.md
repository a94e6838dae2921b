# A MySQL snapshot rounded some doubles

Found by an independent tester (a model). `0.3 - 0.1 - 0.2` lost its last digit in a snapshot, and the lowest `DOUBLE` became `-Infinity`. With
`sql_buffer_result=ON`, a negative `DECIMAL(18,18)` lost one too.

**Cause.** The query wrapped each value in `CONCAT`, which cuts a double to 22 characters. A buffered result cuts a string to its estimated length.

**Fix.** Doubles are selected as numbers, and every session turns `sql_buffer_result` off.

**Test.** `SnapshotNumberTest`. **Cost.** None known.
