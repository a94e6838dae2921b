# 0.3.0 on separate machines

Virtual machines on shared hosts, joined by a user-space tunnel: routers with their generators and consumers on 6 cores, servers on 4, packed
servers on 8. None was selected or replaced for steal time. One generator build drove both releases. Times in ms.

## A quarter of the load, alternating

75,000 queries/s and a rollout, 60 s a run, both clusters up on the same 10 + 24 machines. New is a9bb946. The floor was 8.6 before and 9.5 after.

| In order | Read p50 / p99 / p99.9 | Write p99 | Server + router cores | Packets/s of a router's machine | Of a server's |
|---|---|---|---|---|---|
| New | 5.3 / 18.8 / 36 | 27.7 | 21.9 + 9.3 | 19,000 | 13,100 |
| 0.2.0 | 4.9 / 23.6 / 44 | 27.8 | 19.9 + 9.9 | 30,400 | 14,600 |
| New | 4.3 / 15.8 / 24 | 21.5 | 20.4 + 9.1 | 19,100 | 13,300 |
| 0.2.0 | 4.4 / 18.6 / 30 | 22.7 | 19.2 + 9.6 | 30,400 | 14,600 |
| New | 4.8 / 21.8 / 42 | 28.4 | 20.9 + 9.1 | 19,000 | 13,200 |
| 0.2.0 | 5.2 / 22.4 / 39 | 26.4 | 18.4 + 9.7 | 30,400 | 14,600 |

No request failed and no answer was wrong. Only the first run has a lost-write audit: the others' generators had too little time before their start.

The read p99 is lower in each pair, by 3 to 20%, and the ranges overlap. Writes did not gain, and servers use 6 to 14% more CPU. A router's machine has 37% fewer
packets, but at this size its 384 connections were not the limit. The routers on machines without steal time had a p99 of 10 to 17; one or two others had 20 to 41, and
decide the merged figure. **The generator's fix did more than the datagrams**: with the old generator, 0.2.0 measured 37 to 114 here.

## Packed, a quarter

Three machines with 64 servers each.

| Commit | Read p50 / p99 | Write p99 | Cores | Packets/s of a server's machine |
|---|---|---|---|---|
| a9bb946, nearly all primaries on one machine | 8.4 / 49 | 88 | 5.9 + 5.9 | 20,000 to 61,000 |
| The same with primaries spread | 10.8 / 31 | 50 | 6.1 + 5.9 | 43,000 |
| 39f586b: streams collect for 15 ms, and four loops | Lost | | 7.6 + 6.3 | 33,000 |

The third run's generators never finished, because the script stopped the servers before the audit. Its routers' mean latency was 11.5, and one stall
of over 2 s was not traced. Packing saves 60% of the cores, but one machine's tunnel then carries 21 shards' packets and 23 MB/s of streams.

## A machine fails

A quarter of the load with pooled clients (`--pool-size 10 --connections 250`), 180 s, one run each; new is 39f586b. Each fault hit another machine of eight
servers for 10 s. The table has the worst second's read p99; `failover-latency-0.3.0.png` plots both runs.

| | Killed | Cut off | Paused | Slowed by 200 ms | Power loss | Whole run: reads, writes |
|---|---|---|---|---|---|---|
| 0.2.0 | 202 | 1,917 | 1,581 | 209 | 631 | 471, 758 |
| New | 322 | 102 | 63 | 99 | 236 | 22, 38 |

Neither had a failed request, a wrong answer or a lost write. The slowest write of the new build took 1,163 after the kill, 733 after the cut, 569 after the pause and
1,020 after the power loss. **The kill got worse.** It was the first failover of JVMs that had carried load for a minute, against several minutes for the old ones,
but that cause was not established.

## The full load

`docs/performance.md` has the figures of the 20-minute run (d62201a), of 0.2.0 and of the packed default.

- The datagrams pay at this size: the median router's read p99 was 20, against 38 for 0.2.0. The quarter's 384 connections had hidden that.
- One router had a p99 of 483, and its generator a send delay of 14 at p99 against 1.5 elsewhere. The plot shows one episode from 640 to 770 s. Its machine's
  steal time stayed under 10% over the whole run, so the cause is not established.
- Three shards had an unplanned election 22 to 25 s into the cold warm-up, and none in the measured 20 minutes. All 16 kills happened.
- 0.2.0 measured 49 here and 61 in its own release, with the old generator.
- The result files exceeded the size of one transfer, and one machine missed its first command. Neither lost data this time.

**Packed servers failed at full size**, on 12 machines:

| Settings | Read p50 / p99 | Failed | Cores | Packets/s of a server's machine |
|---|---|---|---|---|
| Default | 26 / 1,114 | 0 | 30 + 30 | 49,500 |
| `server_threads: 2`, `batch_window: 2ms`, `stream_batch_delay: 35ms`, after a restart | 51 / 8,847 | 128,231 | 25 + 28 | 32,300 |

No answer was wrong and no write was lost. One of the twelve machines had 46% and then 39% steal time, and in the second run another had 34%. Each holds a quarter
of the shards' servers, so these runs cannot separate the layout from those machines. But the median was already 26: the tunnel carried more than three times a separate server's machine's
packets. Fewer packets with fewer loops did not help, so the loops may be a second limit. Not tried: relayed reads or the read index instead of witnesses, compression of
the streams' trunks, and 24 machines.

## What is left

| Miss | Measured limit | Next step |
|---|---|---|
| Reads at 2.4x the floor | Unconfirmed reads, which need a lease, were a fifth faster at a quarter size; machines with steal time decide the rest | Hedge a slow primary by reading both replicas at the hedge delay, not after 100 ms |
| Writes at 3.4x | Two round trips and a sync, over TCP | Datagrams for writes |
| 119 cores | 2.15 wake-ups of a server a request, at about 100 µs each (`cold-path.md`) | Only packing removes them |
