# The check before adoption

## Problem

A user learned only after `cluster up`, one failure at a time, which settings, rules and statements stood in the way. A second implementation of the routing rules would soon disagree with the routers.

## Options for the statements

| Option | Result |
|---|---|
| A real router and session over an executor that answers everything | Not built. A session sends queries of its own for defaults, variables, routines and views, and the stub would have to answer each as MySQL does. |
| Replay through a real cluster | Needs a cluster, and runs the writes. |
| **The routers' parser, planners and rules, called by a small session model** | Chosen. |

`RoutingPreview` calls `ForwardingParser`, `ReplayedSettings`, `PlacementRouter`, both planners, `SpanRules` and `SideEffectWalk`. It repeats only the order of those calls and the state of a transaction. `AdoptionCheckTest` sends each statement to MySQL with the log on, and then to a router, and requires both outcomes to be equal.

## What the log really has

- A trigger's or function's statements are logged as `Query` of the client's connection; a procedure's are not. They would be refused for `NEW.id`. They are recognized by the bodies in `information_schema`, which lack their escapes.
- `Execute` has the arguments in place, as raw bytes. `PREPARE s FROM ...` is logged with the dots.
- A refused `USE` is logged like an accepted one, followed by an `Init DB` whose argument is the error. The first version took that for a database, and skipped the rest of the connection.
- A pooled connection usually precedes the log, so its database is unknown. Its statements are checked if their tables exist.

## Speed

Generated log: 5,000 tables with skewed use, 26,000 shapes, 8% merged reads. One run each, on six cores of a machine with a load above 45, so CPU time includes contention.

| Version | Statements | CPU | Wall time |
|---|---|---|---|
| One thread, first compiler tier only, as for all `cluster` commands | 1,000,000 | 84 s | 198 s |
| One thread, optimizing compiler, under a profiler | 500,000 | 49 s | 98 s |
| Connections shared among the cores | 6,000,000 (1.07 GB) | 188 s | 73 s |

Each includes about 10 s of CPU for the definitions of two shards. The profile is flat: parsing, binding, merge planning and the digest take 15% each. Caching a verdict by digest was rejected, since a literal decides the shard.
