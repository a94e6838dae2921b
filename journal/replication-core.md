# Our own Raft core, and how much of it the simulator runs

## Problem

768 small JVMs each keep a day of log, about 10 million entries, and a member with an old disk must not
vote.

## Libraries

These figures are from the trials that preceded the design, three processes at 200 writes/s.

| | Ratis 3.3.1 | SOFAJRaft 1.4.1 | MicroRaft 0.9 | Bare prototype |
|---|---|---|---|---|
| PSS in MB | 116 | 111 | 69 | 56 |
| CPU per write, µs | 7,330 | 5,410 | 2,590 | 2,000 |
| Retained log off the heap | no | tied to snapshots | no | yes |
| Keeps an old disk from voting | no | no | no | to build |

The last two rows are requirements, and both reach into a library's election and log code. So the core is
our own, on the condition that it runs under a deterministic simulator.

## Where to draw the simulator's boundary

The usual choice is a pure Raft object over an in-memory log. That leaves out segment rolls, truncation,
checkpoint publication and transfer, where crash bugs tend to be. We put the boundary at the file system
instead (`Disk`, `MemberEnvironment`). The simulated disk keeps or drops each unsynced 32-byte sector, keeps
any prefix of unsynced directory changes, and can fail at any operation. The worry was speed. With 200-byte
segments a seed is about 7,000 steps and 6 to 8 ms of one core.

It paid off: the one serious bug that the simulator found was in the file handling, not in Raft
([recovery-rules.md](recovery-rules.md)).

## Choices that removed code

- **No InstallSnapshot message.** A follower that is behind the leader's first entry downloads a checkpoint
  from either peer, resets its log to the leader's first entry, and gets the retained log as ordinary
  appends. There is no second copy protocol to make crash-safe. A checkpoint may be ahead of the log, which
  also covers a log cut short by damage.
- **One term per segment, named in the file name.** No term table has to be stored or rebuilt, and there is
  no segment header to damage. It costs two syncs on the event loop per election.
- **Cursors without state.** Each read seeks through the sparse index and skips up to 16 KiB. A cached file
  offset would have to be invalidated on truncation, repair and pruning, across threads.
- **No stored vote.** A member abstains in the term that it has after a start.
- **The log id is derived from the cluster id and the shard.** An id drawn by the first leader can be stored
  on one member while its first entry is lost, which leaves two ids to reconcile.

## Known costs

- The event loop itself syncs when it saves a term, seals a segment (every 16 MiB) or truncates.
- It also reads old entries for a follower that catches up, 128 KiB at a time, and for a delayed replica,
  normally from the page cache. The background thread was not used, because a checkpoint can occupy it for
  seconds.
- A member being rebuilt counts toward a majority only once it has the whole retained log.
