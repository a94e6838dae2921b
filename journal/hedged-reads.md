# Pings, and reads that wait for a slow replica

## Problem

A read with a term witness waits for the slower of two servers, and a replica read went to a random replica and stayed there
until that had been silent for 100 ms. Among 96 machines a few always lose 10 to 20% of their CPU time to their host, so they
decided the p99. Routers also pinged after a fixed 25 to 50 ms of silence, which on a slow network was 16,000 round trips a second.

## Design

- Witnesses and replica reads by primary key go to the member after the primary. Other replica reads may be scans, so they stay
  spread at random and are never duplicated.
- A request that outlasts the hedge delay also goes to the other replica. If that answers first, the slow one is the last choice
  for 1 s. A witness is hedged only once the primary's rows wait for it. The second request, like the first, is sent after the read arrived,
  so the argument in `linearizable-reads.md` is unchanged.
- Both delays are an `AdaptiveTimeout`: 2% longer at each expiry and slightly shorter at each timely response. The hedge delay converges
  to the 95th percentile, which is also the budget, so no token bucket is needed. The ping delay converges to one needless ping in 1,000
  responses, between 50 and 400 ms. Failover does not depend on pings: calls move when a connection closes or a later term is announced.
- There is no hedge timer, since a wake-up costs as much as a third of a query. Each new request examines the oldest one, and the 25 ms tick
  covers an idle router.

## Method

128 shards packed into three processes, TLS, data on tmpfs, all primaries in one process; one query thread; `bench run --rate 2000`, old and new router
alternately for 8 s. Everything shared four cores of a busy machine. The kernel had no netem, so delays came from SIGSTOP. No request failed and no answer was wrong.

| The witnesses' process stops for 20 ms every 220 ms | Before | After |
|---|---|---|
| Read p99, ms | 24.6, 26.0, 21.0 | 17.7, 10.7, 8.7 |
| Write p99, ms, which no hedge affects | 24.2, 18.1, 11.5 | 20.2, 12.8, 11.1 |
| Request segments per query | 1.64, 1.66, 1.62 | 1.66, 1.66, 1.69 |
| Read p99 in a quieter series, where the new router also had two threads and delayed acknowledgements | 20.6, 21.6, 20.6 | 6.9, 6.1, 9.4 |

| All servers stop for 60 ms every 120 ms | Before | After |
|---|---|---|
| Request segments per query | 1.98, 1.96, 2.02 | 1.68, 1.69, 1.68 |
| Read p99, ms | 77, 76, 74 | 78, 79, 78 |

Sharing one replica's connection was expected to save acknowledgements. By itself it saved none (3.21 to 3.28 segments sent per query before, 3.23 to 3.26
after), because Linux acknowledged at once anyway; see `router-transport.md`.

## Not built

| Idea | Why not |
|---|---|
| One witness request in flight per shard, the next shared by all reads that arrive meanwhile | It is linearizable, but a loop sees 9 such reads a second per shard, so at a 7 ms round trip almost none would share, and 6% would wait longer. |
| Hedging a read on a slow primary with a quorum read of both replicas | It needs a new request, and each replica's unapplied entries for the table. It is the only way left to hide a slow primary from reads. |
