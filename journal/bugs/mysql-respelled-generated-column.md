# A comment on a generated column refused readers

Found by an independent tester (a model). It followed the upgrade from 0.4.0.

**Cause.** Expressions were compared as text. Release 0.4.0 spelled qualified names, `||`, adjacent and national strings differently, and
`SHOW CREATE TABLE` gives a string the table's character set.

**Fix.** `GenerationSpellings` parses both again, and ignores introducers that give the same bytes.

That missed what MySQL itself rewrites, such as a conversion between character sets or `DATE_ADD`. If the texts still differ, the leader compares what `EXPLAIN` makes of both, over a `JSON_TABLE` with the
columns' former types. Removing each `CONVERT` instead would be wrong for `HEX(CONVERT(a USING utf8mb4))`. A text that `EXPLAIN` does not show exactly counts as a change.

**Tests.** `GenerationSpellingsTest`, `UnchangedRowsTest.commentKeeps*`. **Cost.** Not measured: two `EXPLAIN` statements for each generated column that gets another text.
