# A resume took effect after a later pause

**Found by** an independent tester (a model). A `resume` waited in a stalled router, and its command was ended. `pause` through another router
reported `paused`. When the first router continued, the rollout ran to its end and dropped a column.

**Cause.** Pausing a paused rollout wrote nothing, and a `resume` applied to whatever state it found.

**Fix.** `pause` always begins an epoch. `resume` and `revert` carry the epoch that their command saw, and are refused if the rollout is stopped in
another. Reading the epoch in the router would not do: the request can stall before that read. Commands of 0.4.0 send no epoch, and are not protected.

**Test.** `RolloutControllerTest.pauseOfPausedRolloutInvalidatesEarlierCommands`.

**Cost.** One more request in those two commands, and an optional field in each.
