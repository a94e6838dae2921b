# A reorganized range with an unsigned key refused readers

Found by a developer (a model), as the cost of `reorganized-unsigned-range.md`. No row was deleted.

**Cause.** Only a former bound of 2^63 or more lets a range shrink, and the history has no bounds.

**Fix.** `RangeBounds` asks for such a bound at each connection, and after each statement that may add one.

The first version still refused a statement from before the leader's connection. The result is therefore part of the log's `SourceContext`, from the first definitions on.
A leader of 0.4.0 does not update it; a large bound that it follows is found at the next connection, if it still exists.

**Test.** `ReorganizedRangeTest.acceptsAnUnsignedKeyWithSmallBounds` and `acceptsSmallBounds*`. **Cost.** One query of `information_schema.partitions` at those times, and a byte in each context. Not measured.
