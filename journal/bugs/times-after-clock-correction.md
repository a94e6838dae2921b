# Searches by time stayed wrong after two clocks were corrected

Found by an independent tester (a model).

**Symptom.** Two clocks were 2 h ahead for a moment. For the next 2 h, `--from now` and `--from TIME` returned earlier events, and `--at` an earlier definition.

**Cause.** Timestamps never decrease, so every entry of those 2 h had the same one.

**Fix.** While the log is ahead of its clock, each server notes when it saw each index committed, and searches use that bound. A forward step discards the notes, because the clock was then behind. A time that the clock showed twice [keeps its first occurrence](backward-step-skipped-rows.md).

**Rejected.** Decreasing timestamps: two clocks that are wrongly set back would stamp new entries as old, and retention would prune them. Notes in the log: one more entry for each commit, which 0.4.0 cannot read.

**Not fixed.** Events keep the wrong timestamp. [No fix is possible](shard-clock.md#why-two-wrong-clocks-stay-wrong) for the time of the error itself. The notes are in memory, so a restarted primary lacks the earlier ones: the known issue `future_timestamp_outlasts_clock_error`.

**Test.** `CorrectedClockTest`, `CommitTimesTest`.

**Cost.** Six clock readings for each advance of the commit index; not measured. At most 8,192 notes a server, about 700 KB, and only after such an error.
