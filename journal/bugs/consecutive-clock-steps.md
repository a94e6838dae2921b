# Writes got the former time between two clock steps

Found once by an independent tester (a model).

**Symptom.** All clocks stepped forward twice within 3 ms, and two writes had the time before the second step.

**Cause.** A step was recognized by a change of the correction. The samples that confirmed the first step and the second step itself cancelled in it. Also, a primary whose peers stepped just after they had refuted its step kept their old samples for up to 5 s.

**Fix.** A further step of the server's own clock awaits new samples. A server that notices a step tells its peers to sample it again.

**Test.** `ShardClockTest.samplesOfTheFirstStepDoNotRefuteTheSecond`. The notice has no test, since only a delay shows it.

**Cost.** One new replication message, sent at each step.
