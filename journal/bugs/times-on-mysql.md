# Times on MySQL were Schemalog's, and gaps were guessed

Found by an independent tester (a model). After an outage, `--at T` gave a definition that MySQL had replaced before T, and `--from T` gave earlier
changes. `--at` answered for times before the first attachment and inside the gap of a resync. A reader with `--from now` missed the writes before the
first attachment.

**Cause.** Every lookup used the time of the log entry, and assumed that the log has all changes at all times.

**Fix.** Stamping entries with the commit time would have fixed everything, but their times must ascend, and a new leader's first entry has the
current one. So the timeline takes the commit time, and the new request `LocateCommit` skips entries that were committed earlier. `--from now` keeps
the entry's time, since a slow clock in MySQL would make it skip writes. The backend records its gaps, and lookups in them are refused.

**Left.** `source.ts_ms` is still the entry's time, because checkpoints identify an entry by it. Changes and gaps that a checkpoint of 0.4.0 covers
keep the old behaviour.

**Test.** `MysqlTimeTest`. **Cost.** `--from TIME` scans the entries of a catch-up; not measured. Checkpoints gain the list of gaps, which 0.4.0
ignores.
