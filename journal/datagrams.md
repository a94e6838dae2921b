# Datagrams, and a read in three messages

## Problem

At full size the read p99 was 61 ms. Bare echo runs showed that the layout sets about half of it: at the same request rate, 29 to 34 ms
over 1,536 TCP connections a router, and 16 to 19 ms with datagrams to the same processes. A primary read also made two round trips.

## Roofline

Packets that cross the network, for one operation on mostly idle connections:

| Operation | 0.2.0 | Now | Least possible | Wake-ups of servers now |
|---|---|---|---|---|
| Replica read | 3 | 2 | 2 | 1 |
| Primary read, read index | 3, and about 1.1 for its share of a round | | | |
| Primary read, term witness | 6 | | | |
| Primary read, relay | | 3 | 3 | 2 |
| Write | 3 to 4, 2 to a follower, and a share of the standby's batch | The same | 4 | 3, and 2 syncs |
| Event | 2 for a batch of about 40 | The same | | |

Three is the least for a primary read without a clock: any one server can have been cut off and replaced, so two must take part, and
the shortest path from the router through two servers and back has three hops.

## Design choices

**Only reads are datagrams.** The first design was a reliable ordered channel under `Connection`, with TCP for retransmission, so that
writes could use it too. Writes are a tenth of the requests, and their extra acknowledgements are about 7% of a router's packets. For
that gain every rule that rests on a connection would have needed a new proof: that a delayed attempt cannot take effect after a later
one was answered, and that a transaction ends with its connection. Reads need neither order nor deduplication.

**Router, replica, primary** rather than router, primary, replica. The rows then travel once, a large result can leave by TCP without
another hop, and errors are confirmed too, since the term is witnessed before the execution.

**The JDK's DTLS.** QUIC acknowledges, which is the packet to be saved. Netty's BoringSSL binding has no DTLS, and BouncyCastle's
signed jars cost each process over a second. The handshake runs on the TCP connection and on its own thread, so it needs no
retransmission timer and stalls no query.

**No halving window.** The first backoff halved a link's window at each loss. A link has under one request in flight, so even a window of
one admitted nearly everything, and a slow server would have received each read twice. A timeout now closes the window for a second.

## Measurement

A quarter of the load (75,000 queries/s, 60 consumers, a rollout) on 10 + 24 virtual machines, on the same servers with only the routers
restarted; 45 s each after at least 40 s of warm-up. Times in ms. In every run three to six machines had 10 to 35% steal time.

| Routers | Read p50 / p99 | Write p99 | Server + router cores |
|---|---|---|---|
| TCP, read index | 8.0 / 30.6 | 36 | 21.8 + 9.1 |
| TCP, term witness | 6.2 / 25.5 | 37 | 20.3 + 10.1 |
| **Datagrams, relay**; three runs, the first on colder servers | 5.6 / 23.2, 6.0 / 20.2, 5.5 / 21.9 | 30, 31, 27 | 25.6, 22.7, 22.9 + 9.8 to 10.1 |
| The same, hedging 15% of reads instead of 5% | 6.7 / 23.9 | 33 | 23.5 + 10.4 |
| The same, with one query thread instead of two | 6.2 / 50.2 | 29 | 22.6 + 8.2 |
| Datagrams straight to the primary, unconfirmed | 4.0 / 16.8 | 32 | 19.8 + 10.0 |
| The echo's floor, before and after | 30.1 (one stalled machine), 8.5 | | |

The last row of routers was a throwaway build. It bounds what a lease could gain: 1.6 ms at the median, a fifth of the p99, and 3 server
cores. That is the price of the clock-free read, and no lease was built.

Wrong guesses:

- Datagrams were expected to save server CPU. They cost 1 to 2 cores more here. A read index round is shared by the reads that wait for
  it, whereas the relay wakes two servers for each.
- More hedging was expected to hide the machines with steal time. The extra packets cost more than they saved.

## What the tests found

- The JDK drops a record that fails authentication, but throws on a damaged length field, which closed the TCP connection and rolled back
  its transactions. `DtlsCipher` now checks the header first.
- Temporary clusters reserved their ports with UDP sockets of the same number, which servers now need. Reservations moved to another address.
- The simulator's relayed read first ran as a task of the primary's loop. Each task takes simulated time, so an availability test exceeded
  its bound by 1 ms. The read now only observes, and the test is unchanged.

## A hostile network

Six shards on three machines and one router with a 1,500-byte MTU, at 3,000 queries/s for 40 s each (commit 323151c). No request failed, no
answer was wrong, and the audit found no lost write.

| Packets | Read p99 / p99.9 | Write p99 / p99.9 |
|---|---|---|
| Undisturbed | 9.9 / 14 | 15 / 20 |
| 1% lost | 13 / 21 | 36 / 225 |
| 1% duplicated | 10 / 16 | 16 / 20 |
| 1% reordered | 15 / 20 | 23 / 29 |
| All datagrams blocked from the middle of the run | 12 / 225 | 15 / 21 |

Under loss the hedge hides most of it from reads, whereas a write waits for TCP's 200 ms retransmission. That is the case for sending writes as datagrams too.

On three further machines, `bench faults` ran for 6 minutes through three power losses of single machines, three of all at once and two partitions. It
checked 317,530 operations for linearizability and 2,340 saved changes, with no violation.
