# A discarded tablespace restarted a snapshot for ever

A lead of an independent tester (a model), which a new test confirmed.

**Cause.** Error 1814 counted as transient.

**Fix.** It refuses the reader with the table's name.

**Test.** `MysqlSnapshotTest.discardedTablespaceRefusesTheSnapshot`. **Cost.** None.
