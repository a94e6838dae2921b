# A router's cold start

## Problem

Only the subscriber had been timed. A real router with two query threads makes 2,304 TLS handshakes for 256 shards, in code that is not yet compiled.
At 1,024 shards the subscriber alone took 5.5 to 16 s.

In a profile of a real router, the main thread took 1.4 s of CPU, the control loop 2.1 s, the query loops 0.7 and 1.0 s, and the compilers 6 s.
Cryptography was only 16% of the control loop, so the guess that a cheaper key type would help was wrong. Validating the certificate chain in
Java took 17 to 19%, although all nodes present the same chain.

## Changes

`bench cold-start`: process start until a read of all 256 primaries is answered; 5,000 tables, TLS, `router_threads: 2`, no ahead-of-time cache, three
alternating runs. The router shared 8 cores with the 768 packed servers.

| | Elapsed, s | CPU of the three loops, s |
|---|---|---|
| All connections at once | 4.9, 4.8, 4.5 | 4.8, 4.8, 4.4 |
| 96 attempts at a time, primaries first (other commits differ too) | 4.0, 4.0, 3.7 | 5.1, 4.7, 4.9 |
| The same, and the chain validated once | 3.4, 3.3, 3.5 | 4.0, 4.0, 4.1 |
| The same, with the ahead-of-time cache, the default from 64 processes | 2.93, 3.08, 2.96 | 3.7, 3.9, 3.7 |

A start takes 10.5 s of CPU in all, so four routers at once on those cores took 7.0 to 8.5 s. With the cores saturated by other work, the first
three rows took 8.5 to 15.4, 4.7 to 9.6 and 3.8 to 7.3 s.

The queue does the same work in a better order, provided that most primaries are member `a`, as 63 to 87% were. At worst it is the old order.

`status` had the same problem: 768 simultaneous handshakes outlasted its 2 s timeout, and it showed 766 running servers as down. With 64 calls at a time it
showed all 768, at a higher load.

## Not built

| Idea | Why not |
|---|---|
| TLS session resumption | A new router has no ticket, and one server's ticket works on another only with shared ticket keys. |
| X25519 without ML-KEM | It would save at most 10% of the control loop, and weaken the key exchange. |
| Handshakes on other threads | Netty delegates only the certificate check and what follows it, a fifth of the time, most of which is now cached. |
