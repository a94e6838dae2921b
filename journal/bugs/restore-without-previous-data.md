# Running peers undid a second restore onto an empty disk

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** Two servers were cut off while the third machine, whose data was lost, restored the same backup again. Its server followed them, and the discarded rows were back.

**Cause.** Such peers were recognized only by the term of the replaced data.

**Fix.** The restore marker has the time of the restore. A recovered member with a generation above 0 answers a probe with its uptime. (At first only restored logs did; a tester, a model, undid a first restore with two replacements.) If that exceeds the age of the restore, it is told to exit. Uptime suffices, because a peer that restarted cannot recover without the third member.

**Rejected.** Comparing the entries' timestamps with the restore's time needs synchronized clocks, and fails after pruning.

Later fixes cover [a step of the clock](restore-with-stepping-clock.md) and [peers of 0.4.0](restore-beside-previous-release.md).

**Test.** `SeveralMachinesTest.peersThatRanThroughARestoreExitAlthoughThePreviousDataIsLost`.

**Cost.** One new replication message, sent once for each probe.
