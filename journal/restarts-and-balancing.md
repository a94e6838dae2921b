# Restarts and the placement of primaries

Primaries stayed wherever an election left them, so each restart of a machine left it with none and its peers with more. A
router's SIGTERM cut its connections, which left the writes in flight with an unknown outcome.

## Balancing

No central service may decide, so each replica computes a ranking from the cluster file and asks the primary for its role with the
request that `replica promote` uses. The replica asks, rather than the primary offering, because only it knows whether it is
delayed, how long it has been current, and whether an operator moved the role away from it. The consensus code is unchanged.

Spreading a lost machine's primaries in the election itself was rejected. The longer log must win, which is that of the follower that
was last the faster one, and favouring a fixed follower would cost write latency whenever that one is slow. So the election is left
alone, and the second choice asks later if the first is still down.

The layout puts shards on few distinct sets of three machines, so a lost machine's primaries go to the two others of its set, not to
all. On one machine there is nothing to balance, and primaries never move by themselves.

## Stopping a router

The MySQL protocol has no message that asks a client to move. The choices were:

| End of a connection | What the client knows |
|---|---|
| Close it while idle | Nothing, if its next write crosses the close. |
| Answer the next statement with `40001`, then close | It retries on the same connection, and meets the close. |
| **Send error 1053 while idle, as the reply to whatever comes next, and discard input** | The statement did not run. `08S01` makes pools drop the connection. |

So a restart is not invisible to a plain client: each connection gets one error, after which repeating is safe.

## Measurements

`cluster restart` of 4 shards and 2 routers under the `mixed` workload at 5,000 requests/s, on a 32-core machine with a load
average of 120 to 160 from other work. In three runs, one of them packed, no request failed or had an unknown outcome, and the only errors were
257 to 292 of 1053.

The first version restarted the second router 1 s after the first one served. The cold router then got all the load, and reads
waited up to 5.4 s. With 10 s between routers, the longest read took 0.56 s and the longest write 1.06 s (one run).

Balancing was tried on 24 packed shards on three loopback addresses, with `rebalance_delay: 5s`, under load. The hosts had 8, 8 and 8
primaries; 0, 14 and 10 after one was killed; 0, 12 and 12 by 14 s later; and 8 each within 17 s of its return. No client saw an error.
A new cluster needs this too: on separate machines, nearly all first elections had been won by the last machine to start.
