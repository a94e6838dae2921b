# A rename could not be completed after its revert was reverted

**Found by** an independent tester (a model). The column kept both names, and `complete` said that the rollout was reverted.

**Cause.** The restored alias belongs to the first rollout, and `complete` looked only at that rollout's own revert.

**Fix.** It follows the chain of reverts. `rollout list` and the status page name the remaining old names again.

**Test.** `AliasRolloutTest.renameIsCompletedAfterItsRevertIsReverted`. **Cost.** None: two more record reads, only after a revert.
