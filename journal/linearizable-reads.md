# Linearizable reads without a clock

## Problem

A paused or cut-off primary does not know that it has been replaced. A lease would tell it by a clock,
and a paused machine's clock may stop. So each read needs evidence, gathered after the read arrived,
that a majority is still in the primary's term.

## Options

Both are built; the setting `primary_read_mode` chooses.

- **`read_index`.** The primary asks its replicas and then answers. Reads that arrive together share a
  round. Two round trips in sequence.
- **`term_witness`.** The router sends the read to the primary and, in parallel, asks one replica for its
  term. Equal terms mean that two of three servers were in that term after the read arrived. One round
  trip. The reads of one loop iteration share a request, which is sent after the last of them, so an
  answer is never older than a read it vouches for. Anything else (another term, a recovering or
  silent witness) repeats the read with `read_index`.

## Measurement

Two routers, one in each mode, on the same 4 shards; `sysbench oltp_point_select`, 5 s runs, alternately.
One machine with a load average of 60 to 70 on 32 cores, so latencies are noisy and the round trip is
that of loopback. CPU is per query, without compiler threads, and for servers the sum of all twelve.

| Connections | Mode | p50, ms | Router CPU, µs | Server CPU, µs |
|---|---|---|---|---|
| 1 | `term_witness` | 0.52, 0.42, 0.18 | 155, 152, 86 | 389, 360, 225 |
| 1 | `read_index` | 0.92, 0.30, 0.77 | 151, 97, 116 | 631, 313, 556 |
| 32 | `term_witness` | 1.42, 1.39, 1.27 | 42, 41, 40 | 58, 56, 48 |
| 32 | `read_index` | 1.32, 1.21, 1.08 | 38, 37, 34 | 76, 64, 62 |

The witness was expected to win everywhere. With a saturated router on loopback it served 18,500 to 21,300
queries/s against 19,400 to 23,000, because the extra send and receive land on the one thread that is the bottleneck. It saves the servers
more than it costs the router in all three pairs at 32 connections.

## Choice

`term_witness` is the default. A shard at the full load sees about one read per millisecond, spread over
40 routers, so there is little to batch, and a round trip between machines takes over a millisecond of a
5 ms budget. `read_index` suits a cluster whose routers are short of CPU and close to the servers.

## On separate machines

Times in ms, with TLS and 60 consumers during a rollout; one run each.

| Size | Mode | Echo p50 / p99 | Read p50 / p99 | Replica read p99 | Write p99 | Server + router cores |
|---|---|---|---|---|---|---|
| A quarter | `term_witness` | | 5.9 / 35 | 29 | 54 | 37.5 + 11.2 |
| A quarter | `read_index` | | 7.5 / 48 | 17 | 46 | 38.5 + 9.8 |
| All | `term_witness` | 12.9 / 59 | 15.5 / 128 | 97 | 153 | 134 + 44 |
| All | `read_index` | 7.1 / 36 | 13.9 / 77 | 57 | 81 | 136 + 41 |

The witness wins where a round trip costs a fixed time. At full size this network's delay grows with packets, and the
witnesses' 210,000 extra round trips a second nearly doubled it, so the long run used `read_index`. The two full-size runs
also differ in build and in two killed primaries, so the gain is not the mode's alone. The default stays.

## The default depends on the shard count

The same build and servers, with only the routers restarted; one run each, read p50 / p99 in ms.

| Size | `term_witness` | `read_index` | A router machine's packets/s |
|---|---|---|---|
| 64 shards | 7.2 / 31 | 7.7 / 30 | 30,500 against 21,300 |
| 256 shards | 10.7 / 60 | 8.3 / 43 | 35,700 against 24,400 |

That is the read index's second win at full size, so the default is now `auto`: the read index from 128 shards. The threshold is
only the geometric mean of the two measured sizes.

## The relay

With datagrams, a third mode beats both, and `auto` no longer depends on the shard count; see `datagrams.md`.
