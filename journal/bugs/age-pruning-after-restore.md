# Retention pruned past the last change after a restart

- **Found by:** an independent tester (a model).
- **Symptom:** After a backup and a restart of an idle shard, a reader that had missed no event was refused with "position is
  pruned".
- **Cause:** A checkpoint lacks the last event's index, so a restored server takes the checkpoint's index for it.
- **Fix:** `RetentionPolicy` reads the log backward to the last event, in the background. Storing the index would have
  changed the checkpoint format.
- **Test:** `ageDoesNotPrunePastTheLastEventAfterRestore`.
- **Cost:** One entry is read for each pruning by age; not measured.
