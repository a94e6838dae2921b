# The router's CPU time per point select

## Problem

The target is eight times the queries per CPU second of ShardingSphere-Proxy 5.5.3, and 5,000 tables
within 10% of 2. The floor is one `recv` and one `send` for the client, whose `send` also wakes it, plus a
share of the batched exchanges with the servers.

## Design

One thread takes a query from the client's socket to a server's and back. Requests to a server leave in
one write per loop iteration, and a reply is one write. Rows go from the row codec straight into MySQL
packets, behind column definitions cached per plan. A query has no timer and no future.

## Method

`benchmarks/shardingsphere/run.py --subject-cpus 30-31 --other-cpus 26-29 --seconds 15` (10 in the first
run). Four shards, 32 connections, JDK 25 for both, 90 s of warm-up each, three alternating rounds; user and
system time of the proxy or router process. The machine, an AMD EPYC virtual machine with 32 cores, had
a load average of 20 to 70 from other work, so only ratios within a run mean much. sysbench checks that
statements succeed, not their rows; the script checks a count and a row after loading.

| CPU µs per query | First run (Serial GC) | Final run (ZGC) |
|---|---|---|
| ShardingSphere, prepared | 288, 324, 363 | 306, 290, 266 |
| Schemalog, prepared | 35.6, 41.6, 39.5 | 34.1, 38.8, 39.3 |
| Schemalog, prepared, 5,000 tables | 45.4, 47.3, 52.8 | 40.8, 46.0, 40.9 |
| ShardingSphere, text | 474, 528, 377 | 376, 354, 395 |
| Schemalog, text | 40.2, 44.9, 38.8 | 41.0, 38.1, 46.3 |
| Schemalog, text, 5,000 tables | 45.0, 43.2, 43.4 | 36.9, 39.3, 49.6 |
| **Ratio of medians, prepared; text** | 8.2; 11.8 | **7.5; 9.2** |
| **5,000 tables against 2, prepared; text** | +20%; +8% | **+5%; -4%** |

With prepared statements the ratio is at the target in one run and below it in the other. The router's
figure did not move; the proxy's did.

## On an idle machine

`run.py --subject-cpus 0-3 --other-cpus 4-31 --seconds 10` at commit f4942f0, with the 90 s warm-up; one run of three alternating rounds.

| CPU µs per query | ShardingSphere | Schemalog | Ratio of medians | 5,000 tables | Against 2 |
|---|---|---|---|---|---|
| Prepared | 395, 311, 323 | 37.8, 28.2, 31.9 | **10.1** | 33.6, 30.2, 32.1 | +1% |
| Text | 404, 368, 430 | 32.4, 29.3, 36.2 | **12.5** | 30.8, 33.8, 29.4 | −5% |

A run with one core for each subject, on a busy machine, gave ratios of 18 and 31, and +16% and −18% at 5,000 tables. It does not count: the proxy's
cost halved between its rounds, so it was not warm.

## Where the time goes

About 6 µs is user time, with a flat profile: no compiled method, with what it inlines, is above 2.1% of
the samples. The other 33 µs are the kernel's. `send` is three quarters of all samples, and a third of
all samples are in `sock_def_readable`, waking the receiver, which loopback charges to the sender.
Removing all of the router's own work would gain 15%.

- **io_uring was not built.** It saves system-call entry, which is about 1% here, not TCP or wake-ups.
- **`primary_read_mode: read_index`** saves the router 4 to 6 µs and costs the servers more; see
  `linearizable-reads.md`.
- What would move the figure is fewer wake-ups per query: more connections per loop, so that more
  queries share each write to a server, or clients on another machine.

## 5,000 tables

Plans do not depend on table names, so 5,000 tables were expected to cost nothing. With prepared
statements they cost 20%. sysbench then holds 160,000 statements, and a profile showed three causes.

| Change | Effect |
|---|---|
| `HandleTable` instead of an open-addressing map | Removing sequential keys was quadratic, and was 80% of the Java samples in a profile that covered the clients' disconnect. It blocked the loop but did not affect the steady state. |
| No store into a statement's entry per execution | Clearing fields that were already null dirtied old cards. Young pauses fell from 17-21 ms to under 2 ms. |
| One parsed copy of a statement per loop | User time 15.8, 15.4, 15.0 µs before; 11.4, 13.3, 13.5 µs after (alternating, JIT not settled) |
| Transparent huge pages | User time 9.6, 5.9, 7.7 µs with; 10.3, 7.2, 7.0 µs without. Within the noise, so not kept. |

The first version of the script counted connecting and preparing too. At 5,000 tables that is 160,000
prepares a run, so it now reads CPU time between sysbench's interval reports.
