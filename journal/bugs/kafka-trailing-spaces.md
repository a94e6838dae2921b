# A sink cut the trailing spaces of a widened `VARCHAR`

Found by an independent tester (a model).

**Symptom.** After `VARCHAR(2) NOT NULL DEFAULT ''` became `VARCHAR(9)`, the JDBC sink stored `'ab'` for `'ab   '`.

**Cause.** The sink never widens a column, and MySQL cuts excess white space without an error.

**Fix.** Offsets remember the former length, also that of a dropped column or of another shard. The task fails only at a value that would be cut, since refusing the statement would stop everyday DDL.
A value that the short column refuses ends the check: no sink passes it without being widened.

**Test.** `SinkTypesTest`.

**Cost.** Such a value stops the task until `accept.type.changes` names the table, also if the sink is wide enough. A length is forgotten after 1,000 newer entries.

**Still open.** Offsets of 0.4.0 have no lengths. Taking them from the timeline was not tried: it would stop upgraded tasks whose sinks were created or widened long after the statement.

**A later find** of a tester (a model). A canary shortened a new column before its first row. That row's length is now recorded (`SinkTypesTest.lengthThatIsShortenedBeforeTheFirstRowApplies`).
