# DROP DEFAULT lost an implicit ON UPDATE

Found by `SeededFollowTest`, seed 96081. Without `explicit_defaults_for_timestamp`, MySQL added `ON UPDATE`, and the history did not.

**Cause.** The server was asked only if the column had no default before the statement. **Fix.** Only the state after it counts.

**Test.** `CombinedClausesTest`. **Cost.** Not measured: one query for such a statement.
