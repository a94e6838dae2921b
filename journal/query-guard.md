# The query guard

## Problem

Rows are positional. A plan built for `(id, sender, receiver)` and run on `(id, receiver, sender)`
returns well-formed, wrong answers. A router's view is always somewhat old, a replica may be 90 s
older still, and the primary's log may hold a change that nobody has applied.

## Options

These were decided by counterexample, not by measurement: the check is one map look-up and four
comparisons in every variant.

| Option | Outcome |
|---|---|
| Compare the shard's schema index | Any DDL refuses queries on every table until each router catches up, which breaks the promise about unchanged tables. |
| Compare the fingerprint only | Shapes recur. After `TRUNCATE`, or a swap of two equal shapes, a lagging replica has the same fingerprint and the other table's rows. It also cannot say who is behind. |
| Compare the table's version index only | Routers would need an index for every table of every shard, 1.28 million at Kiwano's size, and shards could no longer share one catalog. |
| **Fingerprint, the view's schema index and a minimum schema index** | Chosen. The server knows the table's version index and compares it with the view's, so the router holds nothing more per table. The minimum index keeps replaced tables off lagging replicas. |

## Writes and logged changes

The guard sees applied state. If an `ALTER` is at index 10, uncommitted, and a write planned for the
old version is logged at 11, it passes the guard and leaves old-format images after the change.

- Checking again when the entry is applied would be deterministic, but the log would hold entries
  without effect, which every stream would have to recognize, and the overlay would be wrong meanwhile.
- Refusing at once as "router behind" names a change that may never commit, and that no router can learn.
- **Waiting** (chosen): the change holds a gate on its tables from its proposal to its application.
  A write waits for at most that commit, and then meets the ordinary guard. Applying a row batch whose
  version is not current stops the server, so an ordering defect cannot pass silently.

## Which refusals need a confirmed primary

"Router behind" reports a committed change, which is true even from a deposed primary, so it is sent at
once. "Server behind" from a primary means either that it is deposed or that a replica announced a commit
first; it takes a read barrier and checks again. A term witness vouches for rows only, so errors also take
the barrier. `QueryGuardTest` has a case for each.
