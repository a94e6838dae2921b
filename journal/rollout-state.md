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

## Mistakes found in review

The first version wrote one record per log entry, with unconditional writes for all but the state.
A write can now carry further updates that depend on its compare-and-set (`WriteRecords`).

- A superseded driver that was still in its check could overwrite the undo script with one resolved
  against half-migrated shards. The script is now written with the state `running`, or not at all.
- Two concurrent reverts could both pass the "already reverted" test, and a swap was then undone
  twice. Creation is serialized by the counter, and marks the reverted rollout in the same entry.
- A renewal could store "running, canary saved" just before the router died. The next driver read
  that as "resumed" and went on to all shards. The last canary shard and `paused` now change together.
- Cleanup kept the 200 highest ids, so a 20-minute rollout that finished during a burst of DDL was
  deleted at once and could not be reverted. It keeps the 200 that finished last.
- `Gatherers.mapConcurrent` does not pass an interrupt on to its tasks in time, and commands waited
  for the local driver with no timeout, so a superseded driver's pacing sleep could hold up `pause`.
  Drivers now sleep on their lease, and waiters poll.
- DDL on one shard with no primary was `08007` even when nothing had been sent. It is `40001`.

The concurrent reverts and the cleanup have tests; the other four were found and fixed by reading.
