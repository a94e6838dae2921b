# A revert made a referenced table unusable

**Found by** `SeededRevertTest`, with seeds 153 and 170: after the revert, a query got error 1146 for the table, and an insert into its child 1452.

**Cause.** A revert merges a table's statements. If one instant `ALTER TABLE` renames a referenced column and adds or drops another, MySQL 8.4.2 keeps the former name in its cached foreign key.

**Fix.** `FailureCheck` refuses that, and says to rename the column first. `ALGORITHM=INPLACE` was tried instead: it rebuilds the table, and MySQL refused it beside a virtual column.

**Test.** `RevertFormsTest.refusesToRenameAReferencedColumnInAnInstantDrop`. **Cost.** Such a revert takes one manual statement.
