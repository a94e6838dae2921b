# Plain copies still reused a position once in 1,000 times

Found by an independent tester (a model).

**Symptom.** With 32 shards, about 8 starts from one copy of the data directories repeated a position, and `--from POSITION` skipped rows.

**Cause.** [Each start chose among 1,000 terms](copied-directories-reuse-terms.md).

**Fix.** The member file contains its own birth time, which a copy does not keep. If all three members find another, their election takes a term as a restore does. Inode numbers were rejected because they are reused, and change times because `chown` alters them.

**Not fixed.** A disk snapshot keeps birth times, so its rollback cannot be distinguished from a restart, and files of 0.4.0 contain none. Both keep the rate of 1 in 1,000: the known issue `disk_snapshot_reuses_position`. A restore's term at every restart would close that, but every position would then have a term of 14 digits, and the size of a term would no longer identify a restore.

**Test.** `SeveralMachinesTest.startFromCopiesOfAllDirectoriesContinuesInANewTermRange`.

**Cost.** Two `stat` calls for each saved term; not measured. A shard whose three directories are moved to other file systems at once gets terms of 14 digits.
