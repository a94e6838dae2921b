# A comment on a generated column refused readers

Found by an independent tester (a model). It followed the upgrade from 0.4.0.

**Cause.** Expressions were compared as text. Release 0.4.0 spelled qualified names, `||`, adjacent and national strings differently, and
`SHOW CREATE TABLE` gives a string the table's character set.

**Fix.** `GenerationSpellings` parses both again, and ignores introducers that give the same bytes.

**Left.** Conversions that MySQL adds between character sets still count as a change, as in 0.4.0. So do a cast or non-ASCII text that 0.4.0
recorded from a `latin1` connection, since it omitted what decides their bytes. See the known issue `converted_generated_column_refuses_readers`.

**Tests.** `GenerationSpellingsTest`, `UnchangedRowsTest.commentKeeps*`. **Cost.** None.
