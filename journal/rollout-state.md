# Where a rollout's state lives

## Problem

A rollout runs for 20 minutes and must outlive its router and any primary, with no central service.
No statement may run twice: `RENAME TABLE blue TO hold, green TO blue, hold TO green` resolves
again without an error, and undoes itself.

## Options

| Option | Why not, or why |
|---|---|
| One elected router drives all rollouts; the others forward | Every DDL statement on `orders` waits for a lease to expire when that router is paused. Not built. |
| One record for the whole queue | Every progress write of every rollout contends on it. Not built. |
| Records for each rollout, driven by the router that took the command | Chosen. |

Progress is not trusted from the record. A new driver fences the shard and asks its history which
change ids are saved, so the record can be written lazily.

## Mistakes found while designing

- Queue order by id is wrong: r5 can be allocated and not yet stored when r6 looks for conflicts, and
  then both run. The order is the log index of each rollout's `active` record.
- "An old driver is harmless, since change ids are idempotent" is wrong for no-ops. `DROP TABLE IF
  EXISTS t` logs nothing while `t` is absent; a driver that wakes later resolves it against the new
  `t`. Hence the fence on every takeover, and the rule that a saved statement proves all earlier
  batches complete.
- Batching statements on disjoint tables let `DROP TABLE b` be saved after `ALTER TABLE a` had failed
  on a row. Batches with an ALTER are now validated first, and only the passing prefix is sent.
- DDL on `orders` that one shard's row violates left the other shards changed, unlike MySQL. It now
  validates on all shards before it changes any.
- Column ids drifted between shards after a canary and a revert, since each shard's counter never goes
  back. Equal tables then had different fingerprints, and the merge mistook additions for renames.
  The check now starts all shards from the highest counter.
