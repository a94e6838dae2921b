# Refusing the times that a clock skipped or repeated

**Problem.** Timestamps never decrease, so after clocks that were ahead are corrected, hours of entries share one timestamp, and after a step back a time occurs twice.
Release 0.4.1 kept notes in memory (`CommitTimes`, 137 lines) and had five rules for which occurrence a user meant (`TimeLookup`, 51).
[Each](bugs/backward-step-skipped-rows.md) [rule](bugs/restart-with-earlier-clock.md) repaired the one before, and three scripts still showed wrong rows with exit status 0: after a restart,
after a start with later clocks, and after a step back to before the shard's creation. The last two need opposite answers for logs that look alike.

## Options

| Option | Outcome |
|---|---|
| Make the notes durable: a clock reading beside each commit while the log is ahead | Answers for the second occurrence, but still has to guess which one is meant. Not built. |
| Let timestamps decrease, and search each monotonic run | Changes the segment names, the sparse index and retention, and guesses too. Not built. |
| **Log the affected interval, and refuse it** | Chosen. Everything else is a binary search. |

The leader compares the shard's clock with its monotonic clock every 200 ms and before each lookup, and with the log's latest timestamp. A difference over 1 s is logged (tag 7).
Replicas log nothing: one whose virtual machine was suspended would take that for a step when it is next elected.

A forward step is monotonic, so a search would work across it. It is refused anyway, because it is half of every error that is corrected: after +2 h and, a minute later, -2 h,
only the forward interval has the minute in which the entries were wrong.

No leader sees a forward step while the shard is down. So a step back that lands between two terms extends its interval to the earlier term's last entry. Extending every
interval by the step's size was rejected: it refuses the two hours before an error whose start is known.

## `now`

The first plan was the primary's commit index at the request. That loses the writes between the reader's start and its connection, which `--from now` promises, and
[a shard that is down at first](stream-protocol.md) would lose many. Searching by time instead would refuse the default start for two hours after such an error.
The leader therefore keeps its commit index by the monotonic clock: 4,096 samples at least 2 ms apart, so 8 s under full load. Unlike the former notes, they involve no wall clock,
and their absence gives a search or a refusal, never a guess.

## Found on the way

A clock sample is an interval as long as its round trip. A reply that a pause delayed by 10 s therefore let the primary's own wrong clock win until the next sample, which would now
have been logged as two steps. Such a sample no longer replaces a narrower one that agrees with it.

A reader that started by time at the end of an idle log kept that time, and skipped entries with earlier timestamps. After a step back, those were new rows. The primary now answers only once the time has come, and the reader skips nothing.

## MySQL

Commit times come from MySQL's clock, so a change on a primary that was set back an hour appeared in `--at` an hour early. Deriving steps from decreasing commit times was rejected: they can be arbitrary, as in a replayed
binary log, and one such transaction would refuse years. Each poll of the source reads its clock instead, under the same two rules. Two servers' clocks are compared only by the second rule, so a failover refuses times only if it repeats some.

## Limits

Errors up to 1 s are not logged. A step back during downtime that stays ahead of the last entry leaves no trace. Neither does an error of MySQL's clock that begins and ends while no leader runs.

**Cost.** One timer for each leader, one reading of the monotonic clock for each entry that it applies, and at most about 130 KB. Not measured.
**Tests.** `ClockMonitorTest`, `CorrectedClockTest`, `SourceClockTest`, `MysqlTimeTest`.
