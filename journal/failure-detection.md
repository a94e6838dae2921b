# Detecting a silent primary

A paused or cut-off primary stalled its shard for 1.7 to 2.3 s, since replicas waited 1 to 1.5 election timeouts of 1.5 s. The
goal was 0.7 s, on machines whose round trip has a p99 of 15 to 30 ms, that lose up to 30% of their CPU time, and whose servers
pause for up to 100 ms.

## Options

| Option | Verdict |
|---|---|
| A shorter `election_timeout` | Not built. 300 ms means five times the heartbeats, 13,000 packets/s for 256 idle shards, and the same short timeout while 768 JVMs start. A file that sets the value would not gain. |
| A short timeout whenever entries flow | Not built. The end of each burst looks like a failure and costs pings, and the first write to an idle shard would still wait 1.5 s. |
| **Routers report waiting statements** | Kept. A healthy shard sends nothing new, and an early election needs three observers: a router and both replicas. |

A router sends `CheckPrimary` to the replicas when a call has waited four ticks (75 to 100 ms), at most every 400 ms for a shard.
The reason for the wait does not matter, since a replica that still gets appends ignores it. After 100 ms of silence the replica
pings every 50 ms, and gives up after five pings. It counts pings rather than time, so its own pause costs one ping. The ordinary
timeout now ends with five pings too.

An election moves load to a colder server, so three things raise the count to as many as 25: the replica's own start, a primary
that answered only after three or more pings, and an entry over 1 MB, which blocks the connection while it travels. The count
falls by one every 0.5 s.

The first plan used a pre-vote as the ping, since a leader answers one with a heartbeat. But a former leader that receives a
pre-vote yields its own campaign, so the ping has its own message.

## Measurements

`benchmarks/silent-primary.sh`: 4 shards, one process a server, 4,000 requests/s, eight pauses of 3 s, on one 32-core machine with
a load average of 20 to 120 from other work. Latencies in ms are those of the paused shard, from 4 s before the change of primary until 1 s after.

| Code | Write p99 | Write maximum | Read p99 | Read p99.9 | Read maximum |
|---|---|---|---|---|---|
| Before, three runs | 1,966; 1,769; 1,974 | 2,163; 1,933; 2,245 | 1,933; 1,737; 1,925 | 2,114; 1,876; 2,195 | 2,163; 1,925; 2,261 |
| Faster detection alone, one run | 434 | 498 | 391 | 483 | 520 |
| With [quorum reads](quorum-reads.md), three runs | 371; 467; 393 | 465; 606; 516 | 83; 165; 89 | 102; 289; 118 | 232; 322; 420 |

No run had a failed request, or an election other than those caused. Reads of rows that the last writes touched wait for the election, and are expected among the slowest.

To provoke elections, 26 node processes and the generator were confined to two cores at 6,000 requests/s for 80 s, from a cold
start. The median latency was 10 s and a fifth of the requests failed, but there was no election.
