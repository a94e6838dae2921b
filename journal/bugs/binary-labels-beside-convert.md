# CONVERT TO changed a binary ENUM or SET

Found by a run of `SeededFollowTest` with more statements of two clauses. The history had the new collation, and MySQL `binary`.

**Cause.** MySQL converts no binary column. **Fix.** Nor does the resolver.

**Test.** `CombinedClausesTest`. **Cost.** None: the rule only changes.
