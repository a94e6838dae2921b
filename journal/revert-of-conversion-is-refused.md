# Two reverts of a character set conversion are refused needlessly

**Found by** an independent tester (a model). 0.4.0 restored both tables exactly.

**Symptom.** The revert of `CONVERT TO CHARACTER SET utf8mb4` is refused, even with `--allow-breaking`, for a self-referencing text key and for an sjis table with a numeric check.

**Cause.** Two checks that prevent failing or inexact reverts are too wide. `hasSameTypeClass` compares collations, and `isRewrittenByCharset` counts any expression.

**No fix was tried.** The checks stay, since a refusal changes no shard. Their cost is that these reverts must be written by hand.

**Test.** The expected failure `revert_of_conversion_is_refused`.
