# A sink kept the former order of `SET` labels

Found by an independent tester (a model).

**Symptom.** After `SET('a','b')` became `SET('b','a')`, the JDBC sink stored `'a,b'` for `'b,a'`.

**Cause.** MySQL sorts a value by its column's labels, and only new labels were checked.

**Fix.** Another order of the common labels needs `accept.type.changes`, in a statement and between shards.

**Test.** `DdlEffectsTest.labelsThatASinkWouldReorderFail`.

**Cost.** That statement stops the task until it is accepted.
