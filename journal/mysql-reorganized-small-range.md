# A reorganized range with an unsigned key refused readers

Found by a developer (a model), as the cost of `reorganized-unsigned-range.md`. No row was deleted.

**Cause.** Only a former bound of 2^63 or more lets a range shrink, and the history has no bounds.

**Fix.** `RangeBounds` asks for such a bound at each connection, and after each statement that may add one.

**Left.** A statement from before the connection has already replaced the bound. See the known issue `reorganized_unsigned_key_refuses_readers`.

**Test.** `ReorganizedRangeTest.acceptsAnUnsignedKeyWithSmallBounds`. **Cost.** One query of `information_schema.partitions` at those times.
