# A clock step let running peers undo a restore

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** A machine restored a backup onto an empty disk, and its clock was corrected before its server started. The server followed the peers that had run through the restore.

**Cause.** Their uptime was compared with the restore's age by the wall clock, and an implausible age admitted them.

**Fix.** The marker also has the machine's boot id and uptime. After a reboot, only a peer that has run for less than the machine is certainly later than the restore. If nothing decides, the restored server exits and names both remedies.

**Test.** `SeveralMachinesTest.peersThatRanThroughARestoreExitAlthoughItsClockWasWrong`, `UnrestoredPeersTest`.

**Cost.** A restored disk that joins a serving shard late, after a reboot or on a system other than Linux, must be moved aside.
