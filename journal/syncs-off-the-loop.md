# Nothing syncs on an event loop

**Problem.** With 63 packed shards, one machine whose syncs took 200 ms and another machine killed, all 21 failovers took over 10 s, the worst 37 to 40 s, with 1,400 errors.
Saving a term and starting a segment synced on the loop, four or more times a term. Servers that shared the loop held their elections in series, timed out, and began again.

## Options

| Option | Result |
|---|---|
| Terms, generations and truncations as records of the [write-ahead log](shared-log.md) | Not built. It needs an order between that log and renames and deletions in each directory, and a directory alone would no longer know its term. Servers with a process or disk of their own would need a second mechanism. |
| Go on after a save, and hold the outgoing messages | Not built. Every election timer is set from the duration of the save, which is then unknown. A second truncation could also meet the first one's unfinished files. |
| **Run the operation on the server's sync thread, and defer that member's inputs and steps** | Chosen. To the protocol this is the blocked thread that it was tuned for, but only one member waits. |

The same run now has a longest outage of 1.6 s and no error, as with unpacked servers (1.5 s). That is one run.
A waiting member still serves reads that need no step. It applies only entries that are in a file, so readers find what is applied. After 4,096 deferred inputs it drops messages, as a network may.
The simulator gives file operations a thread with random delays, so crashes fall inside them, and it fails on any sync on the loop.

## What the changed order of events found

Three scripted scenarios failed on one seed of 100 each. Two had been put down to [their random draws](clean-stop-token.md) before.

- **A lease lapsed (49 ms against 40), which was a bug.** A read round carried the commit index to the standby follower, and so cancelled the flush of its deferred entries. They then waited for a heartbeat.
  The first fix counted the commit index as sent only up to the sent entries. With a full window that never ended, and the leader sent heartbeats in a loop. The flush now stays scheduled only for entries that were deferred by choice.
- A read took 11 ms against 10, and on another seed 10 against 4. The test's bound left out an unanswered earlier round, and an entry that the application had declined. It now waits until neither exists; the bound is unchanged.
- A test sent a message to a member and looked at once, while that member was starting a segment. It now waits for the end of the operation.

Stopping 128 packed shards showed another bug: a clean stop that had its token asked for a timer at "no deadline", which overflowed and failed the server. The simulator's timers now reject what a real loop would.
