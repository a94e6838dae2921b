# Two reverts of a character set conversion are refused needlessly

**Found by** an independent tester (a model). 0.4.0 restored both tables exactly.

**Symptom.** The revert of `CONVERT TO CHARACTER SET utf8mb4` is refused, even with `--allow-breaking`, for a self-referencing text key and for an sjis table with a numeric check.

**Cause.** Two checks that prevent failing or inexact reverts are too wide. `hasSameTypeClass` compares collations, and `isRewrittenByCharset` counts any expression.

**Fix.** An expression of only numbers, numeric columns and their operators no longer counts, for a revert or for the check of a rollout.

Ignoring the key's collation would be wrong: during the copy, MySQL searches the old index with the new bytes and collation, and gives error 1452 for 'é' in latin1, or for 'a' beside 'B' in a binary collation.

**Tried and undone.** A scan accepted the key if all values kept their bytes and order. A second tester (a model) got error 1452 after that check, on a table with deleted rows, whose keys probably remain in the index's inner pages.
No query shows those, and a revert that fails halfway is worse than a refusal, so the key is refused again.

**Tests.** `RevertFormsTest.restoresTheCharacterSetOfATableWithNumericExpressions`, and the expected failure `revert_of_conversion_is_refused`. **Cost.** None.
