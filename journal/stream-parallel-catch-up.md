# Six hours of events in ten minutes

## Problem and roofline

256 shards hold 648 million events after six hours, so a consumer on 8 cores needs 1.08 million a second: 7.4 µs of CPU each, the
network's included. A reader had one thread that decoded and one that wrote JSON, and reached 0.33 million. Servers sent catch-up uncompressed.

| For one event of the generated log (241 B, about 900 B of JSON) | Cost | At 1.08 million a second |
|---|---|---|
| On the wire | 106 B with Deflate | 114 MB/s, in place of 260 |
| Inflate | 1.0 µs | 1.1 cores |
| Find definitions, and decode | 0.33 µs | 0.4 cores |
| JSON | 1.1 µs | 1.2 cores, and 1 GB/s through a pipe |
| Deflate on the servers | 3.9 µs | 4.2 cores over all machines; 1.6% of a core for each shard |

These are single warm threads, the best of 12 or 40 rounds on a busy machine. So before the network's cost, 8 cores allow about 6 million
events a second through the library, and 3 million as JSON. No single thread may do both the inflating and the JSON.

## Design

- Shards are divided among event loops, one for two cores, which decrypt, inflate and look up definitions.
- Batches wait encoded, and are decoded by the thread that takes them. That allows a buffer of 64 MB, so a shard's share of it takes
  slices of 128 KB and needs a quarter of the credit messages.
- `pollInParallel` claims one shard's batch at a time. A thread joins only while another shard is ready, so a current reader hands nothing
  over. A round ends after 100 ms, which keeps "the checkpoint covers what was polled". Rounds of a fixed size were rejected: a slow
  handler would delay checkpoints and SIGTERM without bound.
- A server compresses a slice only while its background reads are well below their quarter of the time. With 256 shards that is
  always; a reader of one shard is not slowed by it.

## Result

`benchmarks/streams/catch_up.py consume` on an idle 32-core machine: 16 shards of 600,000 entries with TLS on 24 cores, no queries, the
consumer on the other 8. Three alternating runs; each includes the JVM's start and warm-up, which are a large part of 8 seconds.

| | Million events a second | Consumer CPU an event, µs |
|---|---|---|
| 7bfe812, `stream \| wc -l` | 0.32, 0.33, 0.35 | 4.9, 4.7, 4.5 |
| `stream \| wc -l` | 1.15, 1.24, 1.24 | 5.4, 5.0, 4.9 |
| Library, every event checked | 1.21, 1.22, 1.22 | 3.2, 3.3, 3.4 |
| `--exec`, with a checker of every line on the same cores | 0.62, 0.75, 0.78 | 10.4, 8.8, 8.4 |

The library's run left half of its cores idle; 16 paced servers were probably its limit. In a warm JVM on a busy machine, with 32 shards, the
library alone took 1.1 and 1.2 µs an event, and with JSON 3.4 and 5.0 µs; the first pass of the same JVM took 6.5 and 7.0.

## Each change

| Change | By itself |
|---|---|
| Parallel loops and handlers | Nearly all of the rate; not separated from lazy decoding and the larger buffer |
| Compression | 241 to 106 B an event, for 1.0 µs in the consumer |
| An after image copies its unchanged columns' text; names in one array | JSON 1.79 to 1.06 µs, side by side |
| Definitions looked up once, and no list for a transaction's rows | Decoding 0.26 to 0.16 µs, side by side |
| Skipping rows on the event loop, instead of decoding them | 0.18 to 0.17 µs: nothing. The guess was allocation; the look-up dominates. |
| A pipe of 1 MB, with the JSON change and the parallel collector | 0.17 to 0.42 million a second at a load average of 45 to 80, in runs that did not alternate |

## The limit of `--exec`

A profile of 22 million events, on a busy machine, gave 4.4 µs an event to `stream` and 4.0 to the program that checks its lines, where 8 cores allow 7.4.

| `stream` | JSON | Inflate | Decode | Pipe | Compilers | Acknowledgements |
|---|---|---|---|---|---|---|
| µs an event | 1.8 | 0.8 | 0.5 | 0.35 | 0.2 | 0.1 |

| Change | By itself, in that profile |
|---|---|
| The checker copies the expected text of unchanged columns, and builds no strings. It compares the same bytes. | 4.0 to 3.1 µs |
| A JSON template holds each column's kind and scale, which were a cache miss for every value | JSON 1.8 to 1.5 µs, on other cores; not resolved in `stream \| wc -l` below |

On an idle machine, with 24 shards of 900,000 entries, TLS and no queries, in three alternating runs. Million events a second:

| | 5a9f9acf | 7c628d5a |
|---|---|---|
| `stream \| wc -l` | 1.05, 1.31, 1.39 | 1.29, 1.31, 1.42 |
| `--exec` with the checker | 0.78, 0.77, 0.85 | 0.86, 0.88, 0.97 |
| The same after its first 5 s | 0.90, 0.87, 0.98 | 0.99, 1.01, 1.17 |

Six hours would thus take 9 to 11 minutes, and most of the gain is the checker's. Both interfaces leave 1.5 to 2 of the 8 cores idle. The likely cause is the pipe: the kernel copies
into it and out of it under one lock, for 0.6 to 0.7 µs an event of 900 B, which allows about 1.5 million a second. A faster consumer needs the library, or one `stream` for each part of the shards.

## The first event of every shard

With several event loops, each lifted the limit of one batch a shard as soon as its own shards had connected, and their backlog competed
with the other loops' handshakes. A reader also tried a shard's servers in random order, for two handshakes on average, although the
first member led 177 of 256 shards. Now the limit is common to all loops, and the first attempt assumes that leader.

| 256 packed shards, TLS, 8 cores of a busy machine, the class archive; alternating | Every shard after | CPU |
|---|---|---|
| Before | 1.53, 1.58, 1.93, 1.61 s | 5.7 to 7.7 s |
| Both changes, not separated | 1.32, 1.29, 1.25, 1.29 s | 4.5 to 5.2 s |
| Also 20 times higher thresholds for C2; not kept | 1.31, 1.48, 1.31, 1.19 s | 3.5 to 4.7 s |

About 1 s of each passes before the first event of any shard. Without the archive it took 1.60 to 1.95 s. Later runs, beside a test run, took
1.41 to 1.95 s, and an archive with `-XX:+AOTClassLinking` gained nothing over them (1.60 to 2.10 s).

On separate machines, one of eight starts had its first event after 0.9 s and that of the last shard after 2.2 s, with twice the usual CPU time. So the other shards were already sending
their backlog, and a late shard's first batch waited for one batch of each, or 120 MB of JSON. That is inferred, and why the shard was late is unknown. A shard's first batch now precedes all others.

## Other codecs

| 128 KB slices, busy machine | Bytes | Compress, µs | Decompress, µs |
|---|---|---|---|
| **Deflate, level 1** | 106 | 3.9 | 1.0 |
| zstd, level 1 | 99 | 1.0 | 0.35 |
| LZ4 in Java | 124 | 0.9; 2.7 under C1 | 0.3 |

zstd would save the consumer 0.65 µs, but adds 7 MB and a native library that both sides must be able to load. LZ4 sends 17% more.
Deflate stays, since it needs no second codec; zstd is the next step if a consumer's CPU limits it.
