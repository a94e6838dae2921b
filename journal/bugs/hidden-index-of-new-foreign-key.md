# ALTER INDEX beside a new foreign key gave the wrong visibility

Found by a run of `SeededFollowTest` with more statements of two clauses.

**Cause.** MySQL usually replaces the implicit index, which discards the clause, and sometimes keeps it. The server was not asked, since the replacement equalled the old index.

**Fix.** It is asked if the statement alters that index. Always applying the clause was tried first, and contradicted MySQL.

**Test.** `LaggingDdlTest.serverShowsWhetherANewForeignKeyReplacedAnAlteredIndex`. **Cost.** Not measured: one query for such a statement.
