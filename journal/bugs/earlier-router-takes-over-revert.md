# A 0.4.0 router took over a revert and wrote wrong definitions

Found by an independent tester (a model).

**Symptom.** The driving router stopped during an upgrade. A 0.4.0 router finished its revert, and MySQL got a full-text index without its parser and a table without its partitions.

**Cause.** [The placeholder](earlier-router-takeover.md) replaces statements, and a revert has none. The earlier router planned it with its own rules.

**Fix.** Earlier routers read a revert as a rollout of the placeholder, which fails. The reverted id is in the trailer.

**Test.** `EarlierRouterTest.revertFailsAndCanBeResumed`.

**Cost.** Every such takeover of a revert needs a `resume`. An earlier router's page shows the placeholder. Its cleanup may release the changes of a deleted rollout whose revert is unfinished, which then fails.
