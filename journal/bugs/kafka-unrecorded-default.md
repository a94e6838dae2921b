# A sink gave a canary's default to the rows of other shards

Found by an independent tester (a model).

**Symptom.** The rows were never sent again if the canary had added the column before the connector's start, or had given a nullable new column a default before its first row.

**Cause.** Offsets listed only the defaults of additions that the connector had read, and later defaults only for `NOT NULL` columns.

**Fix.** The comparison at the start lists the defaults of unshared columns, and an addition with another default sends the table again. A new column's later default is listed unless a row has had the column.

**Test.** `DdlEffectsTest.defaultOfACanaryFromBeforeTheStartIsCompared` and the next.

**Cost.** A default that over 16 tables share is remembered for all tables, so a column of that name with another default sends its table again needlessly.

**Still open,** with no fix tried: defaults from `CREATE TABLE`, which would evict the others from the 200 entries, and a copy's earlier default, which the connector does not read.
