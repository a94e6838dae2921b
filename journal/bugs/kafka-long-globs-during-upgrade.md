# A change from over 1 KB of globs to `*` during the upgrade

Found by a developer (a model), by reading.

**Symptom.** The added tables got no existing rows.

**Cause.** A shard recorded a long filter as `*`, so nothing seemed to have changed.

**Fix.** The record marks an abbreviated filter, and the connector then sends all tables. A record that a server of 0.4.0 wrote last has the same bytes for both filters, so no reader can tell them apart.

**Test.** `OffsetMigrationTest.changeFromALongListOfGlobsToAllTablesSendsThem`.

**Cost.** 73 bytes in such a record.
