# A foreign key kept the former name of a parent in another database

Found by a run of `SeededFollowTest` with more renames between databases.

**Cause.** A parent that was swapped with a tracked table was renamed twice, and statements on other databases alone were skipped.

**Fix.** `ForeignParents` applies each rename of such a parent, or of its columns, once.

**Test.** `CombinedClausesTest`. **Cost.** Not measured: a pass over the foreign keys for each `ALTER` or `RENAME` in another database.
