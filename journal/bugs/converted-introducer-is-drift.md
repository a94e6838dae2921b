# A string in an expression showed as drift

Found by `SeededFollowTest`. A followed shard had `concat(n,_utf8mb4'x')`, and one that attached later `_latin1'x'`.

**Cause.** MySQL gives a string the character set of the operands beside it.

**Fix.** An ASCII string is equivalent in all character sets that give it the same bytes. A tester (a model) found that `schema diff --file` at first lacked this.

**Test.** `CombinedClausesTest`, `ComparedConstantsTest`. **Cost.** Not measured: one more pattern for each expression of unequal definitions.
