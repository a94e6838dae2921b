# Running peers of 0.4.0 undid a restore

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** Two servers of 0.4.0 were cut off while the third machine restored a backup onto an empty disk. Its server followed them, and the discarded rows were back.

**Cause.** They send no uptime, and do not know the message that stops an unrestored peer.

**Fix.** A peer that starts after the restore probes the restored server, and adopts its term. A leader that sends no uptime and has a lower term therefore ran through the restore. It and its follower are told that their generation has been replaced, at which 0.4.0 exits and stores nothing.

**Test.** `SeveralMachinesTest.peersOfThePreviousReleaseThatRanThroughARestoreExit`.

**Cost.** Their logs name a replacement, not a restore. A restored disk that is first started after an empty one has taken its part can also stop peers of 0.4.0; they lose no data.
