# Packed servers

## The problem

`--servers-per-process` shared one thread between servers and nothing else. With 64 shards in three processes and four routers, the nodes
had 6,252 sockets. A bare echo between machines had shown that packets set the latency: a p99 of about 31 ms over 1,536 connections a router,
and 13 ms over one connection to each of 12 machines, written once a millisecond. Also, one server's failure ended its whole process.

## Design

**The multiplexer lies beneath `Connection`.** Routers, the tracker, streams and replication did not change, and neither did their safety
arguments. The one subtle rule is that a client's connections get their handlers in order. With sockets, the handshake gives that. A logical
connection repeats it (open, accept, confirm), so that an `OPEN` delayed on an abandoned trunk never reaches a handler.

**Term checks are batched only as bytes.** One term vector for each batch would be smaller, but the process would then speak for a server that
may be stuck. The simulation plants that fault, and detects it.

**One socket, several loops.** A socket for each pair of loops needs no hand-off between threads, but multiplies a router's packets by the
number of loops. So the loop that accepted a trunk passes frames to the others, one task for each batch. Replication needs no hand-off: a
shard's members are on loops of the same index, and each loop dials its own trunks. This leaves up to two replication sockets for each pair
of loops, one in each direction.

**The process says which servers it hosts.** Deriving that from the cluster file would break whenever a server is replaced or run alone.

**Batching.** A fixed window of 1 ms would limit a client that waits for each response to 1,000 statements a second. So each batch carries the
count of batches received, and a trunk waits only if its last batch is unanswered and it has exceeded its rate, with a burst of four for the
responses of several loops. On loopback that seldom holds; across a network it nearly always does under load. In the simulation, with 10,000
messages a second and delays of up to 10 ms, a trunk makes about 1,000 writes a second in each direction.

**A sync thread for each server**, rather than a pool: no assignment can then put a log behind a slow one, and stopping a server is waiting for
its own three threads. Background and statement threads are limited to half of the cores at a time. Syncs are not shared.

**ZGC with a moving soft limit.** The heap limit is the sum of the servers' limits, which ZGC would fill with garbage.

## Measurements

One busy machine (load average 74 to 108 on 32 cores), so latencies are meaningless and CPU is rough. 64 shards in three processes, 1,000
tables, 4 routers, TLS, 10,000 queries/s, 15 s after 25 s of warm-up; one run each.

| Variant | Server cores | Sockets of all nodes | PSS a process, MB |
|---|---|---|---|
| 0.2.0, packed | 1.71 | 6,252 | 550 to 620 |
| Trunks, 1 loop | 1.80 | 84 | 1,660 to 1,790 |
| Trunks, 2 loops | 2.07 | 96 | 1,700 |
| Trunks, 4 loops | 2.89 | 120 | 1,720 to 1,780 |
| 2 loops, G1 | 2.02 | 96 | 1,850 |
| 2 loops, `batch_window: 0ms` | 1.88 | 96 | 1,750 to 1,840 |

The guess that fewer sockets would halve the CPU was wrong at this rate. Each trunk carries under two messages a millisecond, so nearly every
message still wakes a loop, and each further loop adds wake-ups. The sync threads take about a quarter of the CPU. G1 costs the same as ZGC
and pauses, so ZGC stays. In a CPU profile at 8,000 queries/s, socket writes and reads took 21% of the samples, syncs 10%, TLS 8%, waking
other loops 6% and polls 5%; no method of the server's own took 2%.

Polling the servers' loops at most every 500 µs, as routers do, was tried once, at a load average of 133. The loops waited for a core twice as
long as they ran in a later run at that load, and latencies rose to seconds with and without it, so it decided nothing and is not in use.

## On separate machines

The first run had 64 shards on three machines of 8 cores, at 75,000 queries/s. Reads had a p50 of 8.4 ms and a p99 of 49 ms, against 5.3 and
19 ms with separate processes; servers and routers used 5.9 cores each. It showed three mistakes. The changes below were not measured alone.

- Random first elections do not spread primaries: nearly all went to the machine that started last. The balancing of primaries corrects that.
- That machine's two loops saturated. The default became one loop for 16 servers, which costs CPU at low load, as the table shows.
- A router's machine still had 10,000 packets a second, twice the echo's. Its six consumers get a batch from each shard every 50 ms, each on
  that server's own timer, and so nearly each in its own packet. Aligning the timers would make every loop encode all its batches at once and
  stall its queries. Instead, the server's end of a stream trunk collects for 15 ms.

With balanced primaries, two loops and no stream window, reads had 10.8 and 31 ms, against 4.3 and 16 ms with separate processes. A server machine
then carried 43,000 packets a second, near its network's limit, where a machine with separate processes carried 13,000. Packing concentrates
packets, so the count for each machine is the limit, and replication's sockets, which multiply with the loops, count against it.

## Trunks are deleted

Trunks lost at full size twice, and cost twice the CPU at low load (`separate-machines-0.3.0.md`). Their last commit is ca3347d. Packed
servers now use the same sockets and datagrams as separate ones, so `batch_window` and the packed defaults of `router_threads` and
`stream_batch_delay` went with them. A server that stops alone has to release its UDP port, which the loop's `stop` now does.
