# A purge or a rename hid misapplied rows

Found by an independent tester (a model), after `mysql-errant-ddl-shifts-values.md`.

**Cause.** Nothing was compared until the primary had run the DDL too, and then only under the table's old name.

**Fix.** New transactions of all tables are compared meanwhile, and renames are traced. What is purged before any comparison stays undetected, as for the known
issue `removed_filter_gives_incomplete_snapshot`.

**Test.** `MysqlDivergenceTest.textInAnotherCharacterSetIsDetectedBeforeThePrimarysConversion`.
**Cost.** Not measured: while the definitions differ, both binary logs are read once more, with pauses of ten times each pass and at most 30 s.
