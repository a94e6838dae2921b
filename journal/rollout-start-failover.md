# Starting a rollout through another router

## Problem

`rollout start` failed after 30 s during a partition. `IsolatedRouterTest` reproduced the same message: the command took the
first router that answered a status request, whatever that status said.

## Options

| Option | Outcome |
|---|---|
| Prefer a router that reports no problem | Kept, but not enough alone: the partition may begin after the choice. If one shard is down, every router has a problem, so the command then takes one that can read shard 0. |
| Repeat the start if `rollout list` shows none | The cut-off router may still create its own afterwards. Not built. |
| **A request id, stored with the creation** | Kept. The counter's compare-and-set already serializes creations, so the check and the write are atomic. |

The last 200 ids are one record of their own. A rejected rollout is deleted, and an id stored in it would have let a late
attempt start what the operator had seen refused.

`pause` and `resume` are idempotent but do not commute, so a late duplicate could undo the next command. They are not repeated.
