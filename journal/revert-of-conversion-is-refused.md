# Two reverts of a character set conversion are refused needlessly

**Found by** an independent tester (a model). 0.4.0 restored both tables exactly.

**Symptom.** The revert of `CONVERT TO CHARACTER SET utf8mb4` is refused, even with `--allow-breaking`, for a self-referencing text key and for an sjis table with a numeric check.

**Cause.** Two checks that prevent failing or inexact reverts are too wide. `hasSameTypeClass` compares collations, and `isRewrittenByCharset` counts any expression.

**Fix.** An expression of only numbers, numeric columns and their operators no longer counts, for a revert or for the check of a rollout.

Ignoring the key's collation would be wrong: during the copy, MySQL searches the old index with the new bytes and collation, and gives error 1452 for 'é' in latin1, or for 'a' beside 'B' in a binary collation.
`FailureCheck` therefore scans the parent column, and accepts it if all values keep their bytes and order. Of 900 random tables, MySQL rejected none of the 634 that this condition accepts, and 211 of the 266 others.

**Tests.** `RevertFormsTest.restoresTheCharacterSetOfATableWithNumericExpressions` and `restoresTheCollationOfASelfReferenceExactlyIfMysqlAcceptsIt`.

**Cost.** Not measured: two sorts of that column, in a revert that was refused before.
