# Refuse a revert that is superseded while it waits

- Found by: an independent tester (a model).
- Symptom: A `revert` that waited for its rollout to stop ran after a later `pause` had returned, and dropped a column.
- Cause: After its wait, the revert adopted the epoch of the later pause.
- Fix: The revert is refused if the epoch changed during the wait.
- Test: `RolloutControllerTest.pauseInvalidatesRevertThatWaitsForItsRollout`.
- Cost: A revert must also be repeated if another router takes the rollout over during the wait.
