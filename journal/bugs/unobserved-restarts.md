# A router that missed 200 restarts exited

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** With scripted servers, a router took the sum of the skipped terms for a restore.

**Cause.** It had only the two terms to compare.

**Fix.** Each server takes part in every such election, and stores the last term that it reached by a larger jump. If its term has risen by 100,000 since, it sends that range before its heartbeat. A server knows no range from before its own replacement: the known issue `router_mistakes_replacement_for_restore`. Passing it the range needs another replication message, and waiting for a second server would delay the exit after a real restore. Neither was tried.

**Test.** `RestoredShardTest.distinguishesUnobservedRestartsFromARestore`, `MemberFileTest.lastJumpSurvivesElectionsAndRestarts`.

**Cost.** 8 bytes in the member file, and one rare message.
