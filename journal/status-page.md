# The status page in an incident

## Problem

The first page surveyed all servers inside each request, and redrew itself from the answer. It was therefore at its worst when
it was needed. With its router paused it kept showing the last answer as if live. Without shard 0 a refresh took 33 s. With no
server it said "0 tables differ". Its lists stopped at 8, and each refresh replaced the focused element.

## Where the data comes from

| Option | Result |
|---|---|
| The survey, with shorter timeouts | Not built. 768 silent servers, 64 at a time with a 2 s timeout, take 24 s; a timeout short enough would call busy servers down. It also refetches each distinct catalog. |
| The router's own `ClusterView` | Chosen. Heartbeats and catalogs are already there, with a bound on their staleness, and its listener gives the time of each transition for free. It is one router's opinion, so the page says whose. |

Rollouts, readers, routers and history still need requests. Each has a `Sampler`: one read at a time, only on demand, and a request waits
300 ms for it at most. Every value carries its age, and the headline is green only if all are current.

## Cost

256 shards packed into three processes, 5,000 tables, 60 readers (59 of them exited), on a 32-core machine with a load average of 65 to 95
from other work. A refresh was 3 to 9 KB, and took 11 to 22 ms at the median; with all 5,000 tables listed, 248 KB, 33 ms and 8% of a core
in the browser. One client sent 300 reads by key a second, open loop, in alternating runs of 10 s, while 10 clients polled the page.

| Page | p50, ms | p99, ms |
|---|---|---|
| Closed | 1.32, 1.20, 1.17, 0.91, 0.88 | 7.6, 9.6, 7.9, 6.9, 5.8 |
| Open on the other router | 0.95, 0.91 | 8.2, 6.5 |
| Open on the same router, readers every 5 s | 1.23, 1.11, 1.23, 0.97, 0.89 | 15.8, 37.3, 123.8, 8.8, 28.4 |

The very first 10 s, with the page's classes loading and compiling, had a p99 of 417 ms. The expectation was that work off the query
loops could not show in their latency. It did, and only on the router that served the page. Its log had a minor collection every 6 s, in step
with the survey of readers, which decodes 46,000 records; the safepoints were under 0.2 ms. That suggests concurrent collection on a
machine without idle cores, but does not prove it. The survey now runs every 20 s at this size. Asking only one server of each shard for
its stored records would remove up to two thirds of the rest.

## Version labels

| Option | Why not |
|---|---|
| The fingerprint | Stable, and means nothing to a person. |
| v1, v2, ... by history | A reverted canary makes shards count differently, so the label depends on the shard that is asked. |
| A letter at first sight | Differs between routers, and after a restart. |
| The rollout that first made the definition | Chosen. It needs one history read for each version, and tells the reader where to look next. |

The colour is a hash of the label, moved on if a visible version has it, and then kept.

## Rendering

Replacing elements loses focus and selected text, so the page uses Preact (12 KB, from its WebJar, with no build step), which also makes
every string a text node. A keyed row that moves is still reinserted, so the page restores the focus after each render.

A headline "1 of 256 shards cannot serve, and 3 more" read as three more shards. A shard without a primary also listed its last replica
as lagging, with a command that could not help. Both showed only in screenshots.

Requests first ran on virtual threads. They now have platform threads: class initialization pins a carrier, and rollouts need the carriers.

## One description of drift, and labels without memory

The page compared versions with the last shard's, so drift on that shard read backwards, and it ignored every table of an unfinished
rollout. It now uses `TableDrift`, as `schema diff` does. `DriftMonitor` compares shards that are at the same stage of a rollout, from the
last known views and rollouts, and serves the metric too. A canary with one saved shard has nothing to compare that shard with.

Labels were assigned once and remembered, so they depended on what a router had seen first. They are now a function of the current views
and of one history for each version. The price is that a colour can change when a version with the same hash disappears.

Remembering the first table shown, to stop the grid from jumping, was wrong: the first report can use an earlier visitor's comparison.
The page now keeps a table only once it has shown it as differing.

A stalled reader flipped to green because an index that moved on a quiet shard counted as progress. Progress now needs events that
were waiting at the previous survey.

No patched Preact release had a WebJar (10.28.0 was the last, and is affected), so the page uses 10.26.4, which precedes the regression.
