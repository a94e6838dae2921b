# Poll intervals under load

## The problem

At 80,000 queries/s a loop was half idle, so nearly every packet woke it. In a virtual machine that costs an interrupt for the sender, and cold caches for the receiver.
Every iteration also flushed its packets with one message in each. Routers had an interval of a tenth of the network's latency, which on one machine is none; servers had none.

## What an interval gains

32 idle cores, 256 shards, 200 tables, logs on tmpfs, a rollout; 4 loops in each of three server processes and 2 in each of four routers. The interval was switched every 5 s
in running processes, once. CPU is in µs a query; latency is of one second, in ms.

| Interval, ms | 80,000/s: servers + routers | Read p50/p99 | Write p99 | 140,000/s: servers + routers | Read p50/p99 | Write p99 |
|---|---|---|---|---|---|---|
| None, first | 104 + 80 | 0.53/2.0 | 3.4 | 75 + 56 | 0.73/2.9 | 4.4 |
| 0.25 | 93 + 61 | 1.1/2.5 | 3.7 | 61 + 48 | 1.4/3.0 | 4.3 |
| 0.5 | 73 + 52 | 1.8/3.9 | 5.9 | 55 + 45 | 2.1/4.8 | 6.6 |
| 1 | 57 + 48 | 3.1/5.1 | 7.3 | 48 + 41 | 3.5/6.5 | 8.9 |
| None, last | 101 + 71 | 0.50/2.2 | 3.8 | 74 + 56 | 0.88/5.6 | 8.4 |

More loops cost more at every interval. At 0.5 ms and 80,000/s, 4, 6 and 8 server loops took 73, 74 and 103 µs, and a router's third loop raised it from 52 to 78.
With 8 and 3 loops, 160,000/s kept 26 cores busy: the read p99 was 13 to 28 ms without an interval, and 9 to 16 with 1 ms.

The earlier `PollPacer` polled whenever the loop had a task, which a loop with writes always has, and all loops kept one phase, so that each hop took a whole interval.
The interval for load does neither.

## When to wait

| Rule | Verdict |
|---|---|
| Always | Triples the median at a low load. |
| By the loop's own load alone | A loop near saturation batches by itself, so this adds no capacity while cores are idle. It would hold a closed-loop client below the threshold. |
| By the share of connections with a statement in flight | Tells open from closed loops, but idle pools defeat it, and servers cannot see it. Not built. |
| **By the busy share of the process's cores, and of the loop** | Chosen. Latency is spent only when CPU time is the limit. |

The interval rises to 0.7 ms between 50% and 75% of the cores, and between 35% and 60% of the loop. These bounds come from the table: 30,000/s keeps a third of the machine busy and must
not wait, and 200,000/s fits only with about 0.5 ms. They were not tuned further.

## Costs

A closed-loop client with few connections on a busy machine gets up to about 2 ms more for each read, until the lower rate ends the interval. That was not measured.
`router_poll_batching: never` turns it off. A container's CPU quota is not seen, so a throttled process on an idle machine does not wait.
