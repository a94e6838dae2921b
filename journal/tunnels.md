# A router reaches a primary through its peers by a tunnel

**Problem.** With the link between two zones cut, each primary kept its majority through the third zone. The routers of the two zones each lost a third of the shards until the repair.

| Option | Result |
|---|---|
| Move the primary to the zone that all routers reach | Needs every router's view in one place, and has no answer if two links are cut or one router's firewall is wrong. |
| Replicas forward requests | A second path for writes, transactions, cancellation, credit, the tracker and rollouts, each with its own rules for a lost hop. |
| Try a peer whenever a connection fails | When a machine dies, each loop of each router repeats TLS handshakes with the survivors, just when they are busiest. |
| **A byte tunnel in the transport, chosen by probes** | Chosen. The handshake is end to end, so request ids, the order of connections and transactions work as on any reconnection. |

The first two were rejected on paper.

A search begins only after a *primary* has been silent for 1 s. A failover takes 0.1 to 1.1 s, so a lost machine causes few probes or none.
It races the direct route against both peers, and changes nothing unless one completes a handshake with the server. A paused primary therefore keeps its connections.

## Found on the way

- The server does not learn that the router has closed a connection behind a cut, so its transactions held their locks for `query_timeout`. A newer connection of the same router thread now rolls them back.
- Closing tunnels when the link returns would abort transactions a second time. Each query connection returns when it has no request or transaction; the others carry little, and stay until they break.
- A read by key goes to a replica first, which may be behind the same cut. Reads of a tunneled primary go to it over TCP.
- On MySQL any server runs statements, so only the tracker and rollouts use tunnels.

## On MySQL

A server's executor already answered "unavailable", and the router tried the next. A router's own executor had no fallback.

- Falling back after every "unavailable" would start three cold executors at each failover. It does so only if a replica receives from a source that the router cannot reach, or no replica answers.
- Statements sent in the 2 s before that waited for all of `query_timeout`. Those that have certainly had no effect are now abandoned, and run on the next executor.
- The fault harness then showed writes with an unknown outcome 3 s *after* a cut: the fallback had chosen a server behind the same cut, whose idle connection looked healthy. A fallback now needs a response within the last second.

**Limit.** The log is not tunneled. A replica that is cut off from its primary falls behind, and routers stop reading from it.

## Measurements

The longest time without a write, for each router and shard, in `bench faults` runs of 200 s with three shards. They had six cores of an overloaded machine, so these are upper bounds.

| Fault | Stand-ins | MySQL |
|---|---|---|
| `CUT_ZONE_LINK` | 1.5 s | 3.9 s |
| `KILL_ZONE` | 0.4 s | 0.9 s |
| `ISOLATE_ZONE` | 0.2 s | 9.2 s; the median was 0.5 s |

**That 9.2 s is the load generator's.** Two more runs had gaps of 9.8 s, and every request of the second was dumped. Its gaps over 9 s occurred only when the isolated zone had a router.
The generator keeps sending to that router, which holds each request for `query_timeout`. Those requests fill a shard's quarter of the connection pool, so nothing more was sent for it to the other router.
The first write that was sent, 10.1 s after the fault began, succeeded within 0.1 s; the promotions had taken 0.2 s. An application needs a load balancer that checks the routers' health.
The other long gaps, of 5.2 s, were writes that waited for the replica with a delay of 4 s.

An earlier run on stand-ins had 4.5 s when one cut directly followed another.

The first MySQL runs had gaps over 10 s, and one reported no progress. The lost zone had held the only current replica of the shard whose other replica the harness delays by 4 s, so each write waited for that.
The same faults with `sync_relay_log = 1` and `relay_log_recovery = OFF` gave at most 1.7 s for `KILL_ZONE`.

The harness first answered that by suspending the delay, which left the slow case untested. The fault was in its client. It allows a shard 24 connections, so at 4 s a write they serve 6 of 100 writes a second.
Its queue was first in, first out: each request got a connection just before its 10 s ended, and was abandoned 2 s later. The cluster cannot answer sooner, since a replica with `relay_log_recovery` discards what it has not executed.

| `--mysql --shards 3 --duration 100s --kinds KILL_ZONE --concurrent-faults 1 --seed 1`, with the delay; one run each | Longest time without a write | Violations |
|---|---|---|
| Oldest request first | 10.1 s | 2 of `NO_PROGRESS` |
| Newest first, on that shard during the fault | 5.5 s | 0 |

The delay is back, and the checker is unchanged.
