# Stream decoding cost and resume time

All figures are from a shared 32-core machine at a load average of 30 to 55. Debezium took 35 µs a row there, against 24 to
27 µs when the targets were set, so times are inflated; ratios within a run are more reliable.

## Against Debezium

`benchmarks/debezium/run.py`: Debezium 3.7.1 on MySQL 8.4 and one Schemalog shard receive the same SQL: 5,000 tables, 5,000
ALTERs, then 3 million 12-column rows in 100-row INSERTs. Both consumers resume from saved state and print JSON to a pipe, on JDK 25
with SerialGC and without TLS. Three alternating runs; CPU is the whole process's, start-up and JIT included.

| | Debezium | Schemalog | Ratio |
|---|---|---|---|
| Consumer CPU per row | 34.8, 36.6, 35.4 µs | 3.5, 3.2, 3.4 µs | 9.9 to 11.3 |
| The same after the first event | 29.0, 30.6, 29.6 µs | 2.6, 2.4, 2.6 µs | 11.0 to 12.6 |
| Database CPU per row | 0.3 µs | 0.5 µs | With both sides: 8.8 to 10.0 |
| JSON per row | 665 B | 520 B | Debezium's `source` has more fields |
| First event after a restart, without a class archive | 8.9, 6.7, 7.1 s | 1.6, 1.5, 1.3 s | |
| History per change | 3,352 B | 620 B of log; see history-format.md | |

An earlier run, before the start-up changes and under more load, gave 7.3, 11.0 and 10.7 for the first row of the table.
Single-row transactions cost more: the generated six-hour log, mostly updates with two images (928 B of JSON) in 5,300
definitions, takes 8.0 µs a row in the consumer and 6.1 to 6.4 µs in the three servers, their idle work included. Debezium was not run on that shape.

## What each change gained

The JSON writer copies UTF-8 from the row and uses member names encoded once per definition, so no value becomes an object. Jackson's
generator was not tried for rows. Runs are the first million rows of the six-hour log, JIT included.

| Change | Evidence | Before | After |
|---|---|---|---|
| Eight digits per store, in place of a division per digit | 32% of the consumer's samples | 11.6, 10.0, 10.1 µs | 10.8, 9.0, 9.2 µs |
| A 4,096-slot cache of table versions on the server, with a slice buffer that does not grow | About half of the server's samples were in the persistent map | 8.4, 6.1, 6.2 µs | 8.6, 5.5, 5.2 µs (not alternated) |

Both gained less than the profile promised. The likely reason is that the samples were cache misses, which only move to the next
access.

## Resuming

Resuming needs an index look-up in the log and a look-up in the history, so the position does not matter. The first guess was that
the work after connecting would dominate. A class-loading timeline showed that half of the time passed in picocli, which inspected
every subcommand, and most of the rest in loading Netty.

| One shard, `benchmarks/streams/resume.py` (2.5 million entries; start, middle, end and by time) | First event |
|---|---|
| First version | 1.5 to 2.6 s |
| Loading only the named subcommand; no JFR or foreign-memory classes in Netty | 0.9 to 1.6 s, alternated with the row above |
| With the command's class archive, which its first run records (20 runs) | 0.86 to 1.28 s, median 1.14 s |
| The runs while that archive was being recorded | 1.5 to 2.1 s |

So the 1 s target is missed on this loaded machine, by the JVM's start rather than by the resume. It has not been measured on an idle one.

For 256 shards, 768 servers were packed into 6 processes, with 5,000 entries and 300 tables each. The time is until every shard has
delivered an event.

| Change | Result |
|---|---|
| No TLS, before the change below | 3.1 to 3.8 s |
| TLS | 4.8 to 7.6 s, of which 1.3 to 2.6 s between the first shard and the last |
| TLS; each shard sends one small batch until all are connected | 0.5 to 1.2 s between the first and the last; 10 to 12 s of CPU in place of 17 to 22 |
| TLS, with the start-up changes but no class archive (12 runs) | 2.5 to 4.9 s by position; 3.2 to 6.5 s by time, which needs a connection to the primary first. The runs over 3.3 s came as the load average rose from 29 to 48 |

Slices also start at 4 KB and double. That was not measured by itself; it keeps the one batch per shard small.

## The slow runs after start-up

Runs of up to 1.2 s just after the servers' start were first attributed to cold servers. They were the installation's first runs,
before the class archive exists: without the archive, every run is that slow, and with it none is.

Start-up was one thread that loaded picocli, YAML, Netty, BoringSSL and the JDK's TLS classes in turn. `TransportPreloader` initializes
the last three on two other threads. Netty gets one thread, which the main thread joins, because its class initializers have cycles.

| One shard, 2.5 million entries, TLS, reader on 4 cores; alternated | Before | After |
|---|---|---|
| Only this change, busy machine, with the archive (10 runs) | 0.82 to 1.02 s | 0.63 to 0.93 s |
| The same without an archive (10 runs) | 1.51 to 1.90 s | 1.04 to 1.38 s |
| 15054cb against 62f1c9d, idle machine, with the archive (12 runs) | 0.56 to 0.82 s | 0.42 to 0.52 s |
| The same without an archive, just after the servers' start (6 runs) | 1.05 to 1.30 s | 0.74 to 1.02 s |

What remains without the archive is the loading of 3,800 classes, with no large item. Only the first runs after an installation or
upgrade pay it.

For 256 shards (3,000 entries each, TLS, 128 servers a process, the archive, a busy machine, before the preloader; 4 runs each), every
shard had delivered after 2.6 to 3.0 s by position and 3.2 to 3.9 s by time. Certificate verification in Java, the suspect, was 3% of the reader's
event loop; the profile is flat at about 2 ms a connection. C1 alone gained 0.3 s in one pair, and was rejected because decoding needs C2.

Against Debezium at 62f1c9d, on 4 cores of the busy machine: 3.5, 2.7 and 3.0 µs a row against 40.0, 35.8 and 40.7, which is 11.3 to 13.8 times.
