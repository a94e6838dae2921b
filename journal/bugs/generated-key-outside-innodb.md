# FIRST was ignored beside a generated key outside InnoDB

Found by a run of `SeededFollowTest` with more statements of two clauses. The history had another column order than MySQL.

**Cause.** MySQL keeps `my_row_id` first only if the table is and stays in InnoDB.

**Fix.** So does the resolver. **Test.** `CombinedClausesTest`. **Cost.** None: the rule only changes.
