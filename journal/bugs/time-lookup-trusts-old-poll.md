# `--at TIME` trusted a poll from before that time

**Found by** an independent tester (a model).

**Symptom.** In the first 3 s of a partition from the MySQL primary, `schema show --at TIME` omitted DDL that both replicas had executed.

**Cause.** If the log had all of the primary's last polled set, it counted as complete for every time, including those after that poll.

**Fix.** An observation has the time at which it was requested. A time between that and the present waits for the next poll, or is refused. `--from TIME` uses the same check.

**Test.** `MysqlTimeTest.timeAfterThePrimarysLastAnswerIsRefused`.

**Cost.** On an idle shard, a time in the last half second waits for the next poll.
