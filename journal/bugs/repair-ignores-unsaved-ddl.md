# A repair ignored unsaved DDL, and rounded values

**Found by** an independent tester (a model). With both replicas delayed, the primary had `DECIMAL(14,6)`, the history `(10,2)` and the file `(12,4)`. The repair needed no flag, and turned 1.234567 into 1.2346.

**Cause.** The repair was planned from the history alone, and runs on the primary.

**Fix.** For a shard with pending transactions, the command compares the tables that it would repair with the primary, and reads the unsaved renames. One that differs, or cannot be compared, is `not repaired`.

A second tester (a model) found that the first version trusted a leader of 0.4.0, which compares nothing. `OldLeaderInspectionTest` covers that case.

**Test.** `MysqlInspectionTest.repairLeavesATableWithUnsavedDdlAlone`. **Cost.** Two more requests to each such shard; the histories are read and the repair is planned twice.
