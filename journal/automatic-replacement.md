# A spare rebuilds a dead machine's servers without a vote

**Problem.** A dead machine left its shards without redundancy until an operator ran `cluster replace` for each server. That command gives a disk up, which counts as the shard's one lost disk. An operator can accept that risk; a timer must not.

| Option | Result |
|---|---|
| Run `cluster replace` after a delay | Unsafe. If a survivor's disk is old too, the empty replacement completes a unanimous election, and entries that only the fenced server had are lost. The simulator finds it at seed 46. |
| Check first that both survivors serve | Still unsafe: the old server can return, commit with one survivor, and be fenced after the check. |
| Fence, commit an entry on both survivors, and then start the replacement | Safe, but needs a fence without a process, and a record of each step. |
| **The replacement neither votes nor answers probes until it has recovered** | Chosen. It can recover only from a leader that two recovered survivors have elected after the fence, and that leader has every committed entry. One empty file holds the state. |

The spare still checks the survivors, and commits its generation in the shard's log, but only so that a replacement is rarely needless and two spares never share a generation.
Silence is what both peers report, so a spare that is itself cut off replaces nothing.

Abstaining from votes was the first version. On paper, a survivor with an old disk could then finish probing through the replacement, and recover from a stale leader that had not yet heard of the fence. So probes go unanswered too.

**Cost.** If a survivor crashes during the rebuild, its shard waits for an operator, as it would have without the spare unless the old machine returned.
In 2,000 simulated runs, with a replacement at a random moment and a fault every 0.2 to 1.5 election timeouts, none broke an invariant, and 1,258 ended in that wait. A real rebuild takes seconds to minutes, and crashes are far rarer.
