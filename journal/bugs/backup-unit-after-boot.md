# A backup at boot was not retried

Found by an independent tester (a model).

**Symptom.** The timer starts a missed backup at boot, when no shard has a primary, so that day had none.

**Cause.** The unit had no `Restart`.

**Fix.** It is retried every 5 minutes, and deletes a directory without a manifest, so that retries do not fill the disk.

**Test.** `BackupUnitTest` runs the unit's command and checks its restart setting. The retry itself was not run under systemd.

**Cost.** The unit needs systemd 244.
