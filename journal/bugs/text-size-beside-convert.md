# MODIFY from VARCHAR to TEXT beside CONVERT TO gave a larger type

Found by a run of `SeededFollowTest` with more statements of two clauses. MySQL had `TINYTEXT` for a `CHAR(255)` in utf8mb4, and the history `TEXT`.

**Cause.** MySQL divides the declared length by the bytes of a character, as it does a TEXT column's capacity.

**Fix.** So does the resolver. **Test.** `CombinedClausesTest`. **Cost.** None: the rule only changes.
