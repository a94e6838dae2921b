# Events that a consumer reads from a pipe and discards

Found by an independent tester (a model).

**Symptom.** With `--ack-on-write`, a consumer that stored 3 of 10 events and exited never got the others.

**Cause.** The checkpoint covered what was written to the pipe, which is what the option asked for.

**Failed attempt.** A prototype wrote one line at a time, and acknowledged it only when `FIONREAD` showed an empty pipe. That was right for `head -n 3`. But `sed -n 1,3p` read all ten lines, stored three and exited with 0. The writer observes exactly the same from `cat`, which stores all ten.

**Decision.** Release 0.4.1 kept the option for compatibility. It is now deleted: only the consumer knows what it has stored, and `--exec` lets it say so.

**Test.** `StreamExecTest.refusesACheckpointOnAPipe`.
