# Pruning the schema history blocked the event loop

- **Found by:** an independent tester (a model). The developer (a model) found the second case by pruning the whole log in the
  same scenario.
- **Symptom:** With 30,000 changes in the history, DDL just after a pruning blocked all tables for up to 3.3 s and deposed the
  primary. Pruning all of those changes at once blocked writes for 1.5 s and deposed it too.
- **Cause:** A change first completed the pruning on the event loop, which rebuilds the history. One move of the floor also copied
  every pruned change to the timeline and the rollout archive in one event, and releasing a rollout rebuilt that archive.
- **Fix:** A change applies to the unpruned history, and is appended to the background thread's result. Only a change whose id the
  pruning forgets still prunes first, so that all servers decide alike. The primary raises the floor in entries of about 256
  changed tables, a server runs one pruning at a time, and a release removes only its own changes.
- **Rejected or guessed wrongly:** Building the timeline in the background would make each checkpoint and history query depend on
  unfinished work.
- **Test:** `BackgroundPruningTest`; `RolloutArchiveTest.pruningManyChangesTakesSeveralEntries`.
- **Cost:** A large pruning takes one commit for each 256 changes. No format changes. In one run of each
  scenario on four cores, the longest write then took 0.02 s and 0.11 s.
