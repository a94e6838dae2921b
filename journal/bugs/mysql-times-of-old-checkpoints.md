# `--at TIME` guessed after a checkpoint of 0.4.0

Found by an independent tester (a model). It gave a superseded definition after an outage, and in the gap of a resync.

**Cause.** That release stored the times of saving, and no gaps.

**Fix.** The index of such a checkpoint is kept. Up to it, a later change of the table is looked up in the log, and the time is refused if that entry
is pruned or the time precedes the last definitions.

**Test.** `TimelineUpgradeTest.replacesSavingTimesByCommitTimesOrRefuses`. **Cost.** Some times that 0.4.0 answered rightly are refused.
