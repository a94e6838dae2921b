# A sink's `BIT` column stored text as its bytes

Found by an independent tester (a model).

**Symptom.** After `BIT(16)` became `VARCHAR`, the JDBC sink stored 53 for `'5'`. It also rounded a later `DECIMAL`.

**Cause.** A former `BIT` counted as holding or refusing any value.

**Fix.** It is checked like an integer.

**Test.** `DdlEffectsTest.bitsThatBecomeAnythingButAnIntegerFail`.

**Cost.** That statement stops the task until `accept.type.changes` names the table.
