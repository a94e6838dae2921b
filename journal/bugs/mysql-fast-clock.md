# `--from TIME` skipped commits if MySQL's clock was ahead

Found by an independent tester (a model). A stream from the time that `history` showed for a change lacked the rows committed just after it.

**Cause.** The search starts at the last entry saved before the time, which assumes that no commit time follows its entry's time.

**Fix.** A commit time is capped at its entry's time, so `history` and the search agree. A time read from the fast clock itself is still late by the skew.

**Test.** `MysqlTimeTest.streamFromATimeInHistoryIsCompleteWithAFastMysqlClock`. **Cost.** None.
