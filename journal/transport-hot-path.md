# The cost of TLS and datagrams with 3,000 client connections

## Problem

A saturated router spent 60% of its time in user code, with `SSLEngine` and Netty's pipeline near the top of a flat profile, and each datagram was its own
system call. Separately, the JDK's DTLS accepted a replayed datagram (shown again on 7bfe812: the same record was delivered twice), and a replayed ping moved the reply address.

## Roofline

A read needs one receive and one send on the client's connection, and one datagram each way. With hot caches, a datagram's send takes 5.3 µs of the sender on loopback and its
receive 0.7 µs. In the profiles below the kernel takes 37 to 53% of the query loop, nearly all of it in those four calls, and TLS in BoringSSL 8 to 11%. So a router that ran no
Java at all would be about twice as fast, and the transport's own Java was worth at most a quarter.

Packets are near their floor too. A router's machine sees 2 for a read, 3 for a write (the response's acknowledgement is the third), and 2 for each heartbeat. By calculation, that
is 2.2 a query at the full load. Sending writes and heartbeats as datagrams could save 9%, and would need a new proof for each rule that rests on a connection. Not built.

## Method

`benchmarks/router-cpu.sh` (last in 34bcea7; `saturated-router.sh` replaces it) ran several routers at once on the same servers, each with 3,000 TLS connections. The machine was shared, with a load of 55 to 70 on 32 cores, so absolute
figures are high, but two routers of one build agreed within 2%. A first attempt, which pinned one router and compared separate runs, varied by more than any effect.

## Results

| Change, alone | Measured | Kept |
|---|---|---|
| `TlsHandler` in place of `SslHandler`, with an iteration's records written back to back | At 4,000 queries/s, loop 133.8 to 125.6 µs and process 144 to 135 (one run). At 12,000 on another virtual machine with a noisy host, three alternating runs: loop user time 32.9, 36.1, 39.2 to 33.0, 27.9, 33.7. | Yes |
| AES-GCM in place of DTLS | Setting up both ends of 768 associations in a new JVM: 5.8 s of CPU to 0.14 s. Sealing and opening 150 bytes, best of five noisy rounds: 3.1 to 2.4 µs. | Yes |
| `sendmmsg` and `recvmmsg`, 32 at a time, in C | Send 5.31 to 5.46 µs becomes 5.23 to 5.33; receive 0.74 becomes 0.68. That is 0.2 µs of a query's 60. | No |
| Short replies handed to `TlsHandler` past the pipeline (commit a6d19c0) | Loop 131.2 and 128.3 to 128.0 and 127.2 µs, with the same user time | No |
| `preferIPv4Stack` | 125.6 to 128.8 µs | No |
| Huge pages for BoringSSL's heap (`glibc.malloc.hugetlb=1`) | Within 3% in six pairs | No |
| The JDK's TLS in place of BoringSSL, both with the serial collector | 119.6 to 121.0 µs | No |
| The serial collector with huge pages, in place of ZGC | Process 135 to 123 µs. G1 with huge pages saved 1 to 10% in six pairs. | See `jvm-options.md` |

Wrong guesses:

- Batched system calls were the plan. The cost of a send is the network stack and waking the receiver, and `sendmmsg` pays both for each packet.
- Datagram encryption was expected to lead. All datagram work, the kernel's included, was 8% of a saturated loop with the new cipher; the clients' TCP and TLS were 55%.
- The shortcut past the pipeline removed about eight cold objects from each reply, and should have saved 4%.
- `COM_STMT_PREPARE` is a large part of such runs: 3,000 connections each prepare hundreds of statements, which added about a quarter to the exchanges in the first minute.

Not built: sockets outside Netty's channels, which the profile bounds at a further 8%. It would need a second implementation of backpressure, large replies and draining beside the portable one.

## Datagram keys

| Option | Outcome |
|---|---|
| DTLS with a replay window of our own | Keeps the handshakes, which a starting router does with 768 servers from each loop. |
| Keys exported from the TLS session | The same security as the next option, but it depends on the TLS provider's API. |
| A random key, sent on the authenticated TLS connection | Chosen. |
| One key for all of a loop's associations | Keeps the key schedule in the cache, but multiplies the data under one key by 768. Not built. |

One key serves both directions, which the nonce tells apart. It is never replaced, as DTLS's was not: after a year at 10,000 datagrams a second on one association, the bound on
distinguishing AES-GCM's output is still about 2^-45. Only the newest ping can set the reply address, and only while the path is unusable.

DTLS is deleted (last in 10624da). A 0.3.0 peer's offer gets no answer and it gets no offer, so during an upgrade reads between releases use TCP, as with `datagrams: never`.
Keeping DTLS for that hour would have kept the replay fault too.

## Name resolution

`connect` resolved the host and checked the cluster file on the loop. Netty's own DNS client ignores `nsswitch.conf`, so both now run on other threads, with one lookup
in flight for each host. A host keeps its last address while the resolver fails, or a failover would wait for DNS. Datagrams go to the address of their connection.

The assertions cover the blocking calls that the project has, not the JDK's. Instrumenting those in each of a test's JVMs, or sampling the loops' stacks, was not built.
