# A former primary installed its dry run's empty index

- **Found by:** an independent tester (a model).
- **Symptom:** A primary was paused while the dry run of `ADD INDEX` waited for memory. It later applied the same change as a
  replica, and found 0 of 100 rows through the index.
- **Cause:** A dry run only measures a non-unique index, but `Validation.takeIndexes` handed it over as complete to any equal
  change.
- **Fix:** A measured index is not handed over, so the server builds it like any replica.
- **Test:** `SchemaChangeTest.formerPrimaryBuildsTheIndexThatItsDryRunOnlyMeasured`.
- **Cost:** None. A restart rebuilds every index, so the upgrade repairs an affected server.
