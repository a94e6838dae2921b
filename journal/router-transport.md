# The router's cost with TLS and hundreds of mostly idle connections

## Problem

A point select costs a router 34 µs with four shards on loopback (`router-hot-path.md`), and 110 to 130 µs with 64 or more shards
on separate machines. One query loop saturated near 7,000 queries/s, below the full load's 7,500.

## Method

The cluster of `hedged-reads.md`. Three routers, one of them the control, ran at the same time on the same two cores at 1,500 or 2,000
queries/s each, so they shared the machine's noise; 50 to 60 s of warm-up, then three intervals of 8 s. That reproduces the cold
caches: the query loop took 150 to 200 µs a query. Each row is one JVM, so 2% is noise. Segments are those of `ss -ti`.

## Results

| Change, alone | Query loop's CPU against the control | Other effects | Kept |
|---|---|---|---|
| `TCP_QUICKACK` off after each request | 0, 0, −1% | Segments sent per query: 2.91, 2.80, 2.74 against 3.31, 3.21, 3.10 | Yes |
| io_uring with a buffer ring | +1, +2, +2% | | No |
| The JDK's TLS instead of BoringSSL | +2, +4, +4% | 5 MB more | No |
| The pooled allocator instead of the adaptive one | +5, +2, +2% | 22 MB more | No |
| Transparent huge pages; this kernel gives ZGC's heap none | 0, −2, 0% | 17 MB more | No |
| Serial GC, a 16 MB young generation and huge pages | −7, −8, −6% | PSS 145 MB against 343; pauses (`jvm-options.md`) | No |
| Generational Shenandoah, huge pages and compact headers | −2, −3, +1% | Collector threads 28 µs a query against 7 | No |
| `SoftMaxHeapSize` 128 MB instead of 256 | −1, +1, +1% | PSS 215 MB against 337. Measured with 300 tables only, and no target limits a router's PSS. | No |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` (three JVMs) | +3, +4, +5% | See below | No |

**Acknowledgements.** Linux leaves delayed-acknowledgement mode whenever its 40 ms timer expires, and then acknowledges the
next response at once. So two short gaps in a row were needed to save a packet; with the option, one is. That removes 8% of all
segments between a router and its servers. The 40 ms cannot be raised per socket.

**io_uring** saves system-call entry, which is 0.6% of the profile. It was not tried on servers.

**Deoptimization** at the first schema change was suspected of stalling the loop. The trap limits cut its count from 109 to 8, but there
was no stall to remove: without them, the loop's busiest 100 ms used 0.43 to 0.46 of a core in the steady state, 0.44 to 0.45 during the first
rollout and 0.43 to 0.44 during the first promotion. On separate machines p99 did rise from 24 to 42 ms for 2 to 3 s at that point; whether the limits
remove that was not measured.

## Where the time goes

At 5,000 queries/s: kernel 51% (`send` 36, of which 14 wakes the receiver; `epoll` and scheduling 10; `recv` 3), compiled Java 37%, BoringSSL 8%.
No Java method, with what it inlines, is above 2.7%. The pipeline has two handlers and a request has no timer. The cost follows the number of exchanges, 2.6 a query,
of which the witness is 0.6; `primary_read_mode: read_index` removes that part.

## Threads

A second loop doubles the connections and halves the traffic of each: 2.52 segments sent per query against 2.15 at 5,000 queries/s (one run each). With few shards it also
halves the batches. But at a quarter of the full load on separate machines, read p99 was 31 ms with two loops and 51 ms with one (one run each). So
`router_threads` defaults to 2 from 32 shards, and to 1 below. The threshold itself was not measured.
