# Recovery rules for old and empty disks

## Problem

Raft assumes that a disk keeps what it synced. Let A and B hold a committed entry, and restore B from a
snapshot. B and C now elect C, and the entry is gone. Nothing on B's disk shows that it is old.

## The rules

Every start is `recovering`; `docs/guarantees.md` lists the steps. The first sketch changed in these ways.

| Sketch | Now | Why |
|---|---|---|
| A separate unanimous election, ending with an entry on all three | One election. A recovering member's vote counts only if all three agree. | The winner has the most complete log, so it has recovered, and the others recover from it as usual. Waiting for the third adds nothing. |
| An operator message tells the peers to give up a member | A generation in the cluster file, carried in every message | The empty replacement answers probes, which ends the wait. It cannot finish its own probing until both peers have stored the fence. |
| Damage cuts the log | Sealed segments are repaired in place | Cutting turns one old byte into the loss of all later acknowledgements. It remains for the last segment, where a torn write and damage look alike. |

Three cases came from reasoning about term witnesses, before the simulator ran. The replaced process may
still be running and reachable by routers. So a leader steps down when it fences, a follower stops vouching
for its term when it fences, and nobody vouches for a term whose leader it has not heard.

## What the simulator found

- **A gap in the log after a reset** (1 seed in 15,000). Pruned segments were queued for deletion, the
  follower reset its log to a later index of the same term, and it crashed. The old segments came back in
  front of the gap, which read as damage, and repairing that would have cut acknowledged entries. A reset
  now deletes every segment file. We had thought of this case and wrongly filed it as self-healing.
- The readable index was briefly below the base index after a reset (7 seeds in 2,000).
- Two errors in the checker. It counted a declined entry as acknowledged. And the simulated disk never wrote
  back by itself, so a repair whose sync had failed stayed invisible. Our first guess for the latter, a byte
  that happened to be rewritten with the flipped value, was wrong.

It found no fault in the election and recovery rules. After the fixes, 200,000 seeds passed in 207 s on 8
threads: 1.4 billion steps, 27.8 million entries, 130,000 old disks, 125,000 empty disks, 137,000 flipped
bits, 128,000 replacements and 280,000 failed writes or syncs.

A later change of the hedge timing gave every seed a new schedule, and two of them found older defects:

- **A repaired entry was discarded** (1 seed in 200,000). A second report of the same damage started another
  repair after the first had succeeded. Then the only peer with the entry lost its disk, both peers declined,
  and the member cut its log at a good, committed entry. It now reads the record again before cutting.
- **A shard that never recovered** (1 seed in 20,000). Both followers needed a checkpoint, and asked for the later
  one that they preferred. The leader had restarted, and could not write it without a commit, which needs a
  follower. A member now asks first for what the current leader requires.

`AvailabilityTest` has a case for each that fails without the fix. Afterwards 500,000 seeds passed.

## Can it fail?

Each fault is planted by rewriting messages. The counts are from the first version of the fault schedule.

| Planted fault | Seeds in 2,000 with a safety violation |
|---|---|
| Commit announced early | 152 |
| Read round confirmed early | 116 |
| A recovering member votes | 42 |
| Acknowledge before sync | 26 |
| Recovery ends at the leader's commit index, not its last index | 10 |
| A restart ignores the peers' terms | 0, and 0 in 20,000 |

The last row showed a weakness of the simulator. Losing data that way takes an old disk, a deposed leader
and a well-timed partition together. We added an invariant on the rule itself
(`NoAcknowledgementInEarlierTerm`) and extra faults just after role changes: 2 seeds in 3,000. Replaying
messages of any age to a member that has just restarted raised it to 7 in 2,000. That version also found the
gap above.

The three fencing rules were each removed from the source by hand, for 15,000 seeds. A leader that keeps
leading was caught by 4 seeds, as a stale witness read. The other two were caught by none, so random faults
do not cover them; a scripted case in `AvailabilityTest` checks that fencing ends a replica's vouching.
