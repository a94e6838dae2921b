# After a restart with an earlier clock, `--from TIME` skipped rows

Found by an independent tester (a model).

**Symptom.** A shard was idle from a time until an election 62 s later. After a restart with the clocks 85 s behind, a stream from that time omitted the next row, and `--at` gave a later definition.

**Cause.** A regression: [the search by observed commit times](times-after-clock-correction.md) took the gap between two terms' timestamps for a clock that was ahead. The log is the same in both cases.

**Fix.** A stream uses the observed times only if the primary itself saw the clock step forward over the time, or if the shard was created with the later clock. Otherwise it searches by timestamp, and `--at` refuses if the two searches differ.

**Not fixed.** If the clocks are set back to over a minute before the shard's creation, and the primary has never restarted, a time in between still means its second occurrence.

**Test.** `CorrectedClockTest.timeBeforeAnElectionSkipsNothingAfterABackwardStep`.

**Cost.** If the clocks really were ahead, and the primary has started since, `--from TIME` repeats the events since the error, as in 0.4.0: the known issue `future_timestamp_outlasts_clock_error`. `--from now` is not affected.
