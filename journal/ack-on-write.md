# Events that a consumer reads from a pipe and discards

Found by an independent tester (a model).

**Symptom.** With `--ack-on-write`, a consumer that stored 3 of 10 events and exited never got the others.

**Cause.** The checkpoint covers what was written to the pipe, which is what the option asks for.

**No fix.** Waiting until the pipe is empty would not help: `head -n 3` reads all ten lines and exits with 0, exactly as `cat` does. Only the consumer knows what it has stored, and `--exec` lets it say so. Removing the option would break documented use.

**Test.** The known issue `ack_on_write_skips_unstored_events`.
