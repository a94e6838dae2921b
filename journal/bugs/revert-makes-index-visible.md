# A restored foreign key made its index visible

**Found by** `SeededRevertTest`, with seed 170.

**Cause.** MySQL replaces an index that it once created for a foreign key. The revert prevented that only for an index of another name.

**Fix.** It also declares an invisible one. **Test.** `RevertFormsTest.restoredForeignKeyKeepsItsInvisibleIndex`. There is no cost.
