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
servers for 10 s. The table has the worst second's read p99; `docs/failover-latency.png` plots both runs.

| | Killed | Cut off | Paused | Slowed by 200 ms | Power loss | Whole run: reads, writes |
|---|---|---|---|---|---|---|
| 0.2.0 | 202 | 1,917 | 1,581 | 209 | 631 | 471, 758 |
| New | 322 | 102 | 63 | 99 | 236 | 22, 38 |

Neither had a failed request, a wrong answer or a lost write. The slowest write of the new build took 1,163 after the kill, 733 after the cut, 569 after the pause and
1,020 after the power loss. **The kill got worse.** It was the first failover of JVMs that had carried load for a minute, against several minutes for the old ones,
but that cause was not established.
