# Datagram paths shared by two loops

## The problem

Packed servers shared a thread and nothing else. Each had its own UDP socket, an association with every router loop, and TCP connections for writes and for each peer.
In a profile of 256 shards at 20,000 queries/s, a server's loop spent 14% in TCP writes, about 6% in TCP reads, and 12% on datagrams. A write was six TCP messages on
sockets that no cache held. On a router, asking a connection whether it was writable took 3%: four cache misses for a read that then left by UDP.

## Options

| Option | Verdict |
|---|---|
| One TCP connection for each pair of processes | Lost twice (`packed-servers.md`), with a hand-off between threads for every frame. |
| One TCP connection for each pair of loops | Not built. A snapshot would queue in front of every shard's appends, and backpressure for one connection would need its own credits. |
| One datagram for each pair of processes | Not built. By calculation it saves about 5 µs a query of system calls, and pays for it with a hand-off in each direction. |
| One term check for each batch, instead of relays | Not built. A shard's servers are on loops of the same index, so the relays of a batch already share a packet. A check would add a fourth hop, and the process would speak for a server that may be stuck. |
| **One association for each pair of loops, with a record for each message** | Chosen. No code above `Connection` changed, so neither did the argument for linearizable reads. |
| **Small reliable messages in the same datagrams** | Chosen for packed clusters. A write or an append then often costs no system call of its own. |

## Design

**TCP is the retransmission.** A message in a datagram has a number, and is kept until it is acknowledged. Nothing is ever repeated by datagram. What is late goes over the
connection, and so does everything on it for the next second. So there is no congestion control to write: a lossy or slow path simply becomes TCP again. A message over
TCP follows a repetition of all unacknowledged ones, which is why it needs no number and large frames stay as they were.

**A key must outlive one end's state.** The client can end a path while the server still names it to a new connection. Starting again at sequence number 1 would repeat a
nonce. The client therefore starts above the count of all datagrams that its thread has sealed. The simulation checks every nonce.

**No new port.** A path uses the socket of any server of the loop, taken in turn, so that paths do not share one receive buffer: the default `rmem_max` holds only milliseconds.
That socket stays open after its server has stopped, for as long as a path uses it.

**A proxy gets no sharing.** The fault harness puts a relay on each link. A shared packet would cross one link's partition through another link's relay, so a connection that dialed
another port than the server's own gets a path to itself. With partitions, `bench faults` therefore tests ordered datagrams but not their sharing; without, it tests both.

## Measurements

32 idle cores, 256 shards in three processes, 200 tables, 4 routers, 80,000 queries/s in a rollout, no audit. The logs were on tmpfs, so that syncs decided nothing. One run
for each row, before and after alternately; each figure is of the last 4 s of the run, without poll intervals. CPU is in µs a query.

| Loops of a server process, of a router | Servers before | After | Routers before | After | Read p50/p99 before, ms | After | Write p99 before, ms | After |
|---|---|---|---|---|---|---|---|---|
| 4, 2 | 119 | 101 | 80 | 71 | 0.55/3.8 | 0.50/2.2 | 8.2 | 3.8 |
| 6, 2 | 124 | 117 | 78 | 74 | 0.72/4.1 | 0.50/2.0 | 6.9 | 3.8 |
| 8, 3 | 153 | 132 | 87 | 89 | 1.7/8.0 | 0.64/2.9 | 13.8 | 4.2 |

The host delayed the virtual CPUs in the earlier build's second and third rows (55 and 66 s of waiting, against 2 to 6), so the first row is the fairest.

**The wrong guess** was that combining would be the large gain by itself. It gives servers 15% and routers 11%. Eight router loops and twelve server loops are 96 pairs, so even
140,000 queries/s are 1.5 messages a millisecond for each. Only relays and replication, which have two peers a loop, fill packets unaided. The rest needs an interval between polls
(`polling-under-load.md`), and few loops.

## Costs

- A lost datagram delays a write by 40 to 60 ms. TCP's own first retransmission takes 200 ms.
- At a low load an acknowledgement may find no packet to join, and leaves alone after at most 20 ms. It delays nothing.
- A hot shard's connection exceeds 32 unacknowledged messages and returns to TCP, where it fills its own segments. Each second it tries again, and repeats up to 32 messages. That was not measured.
- A message of over 1,300 bytes is encoded up to that length in vain.
- Memory: at most 128 KB of copies for each path. The servers' resident size was 14.4 to 14.7 GB, against 14.2 to 14.5.
- Two loops that dial each other have two paths. One would halve their packets at best; it needs a rule for which end probes.
- The count of TCP connections is unchanged. They are now nearly idle.

## Tests

`SharedPathSimulationTest` loses, delays and replays datagrams while connections close and servers restart; 5,000 seeds pass. Its first failure was its own: it counted the
messages in transit to a restarted server as lost. `bench faults` ran for 70 s on packed servers with TLS and shared paths (kills, pauses, old and empty disks), and for 70 s with partitions
and datagram faults, without a violation. So did 45 s on MySQL, with the executors in packed servers.
