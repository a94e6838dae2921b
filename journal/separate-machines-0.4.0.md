# 0.4.0 on separate machines

`performance-0.4.0.md` has the hardware and the released figures. This entry has the other runs. Times are in ms, and "old" is 7bfe812.

## A saturated router

Three routers pinned to one core each, 3,000 connections, 32,000 queries/s offered to each, 64 shards on 12 other machines.

| Build | Thousand answers/s a router | Old, beside it |
|---|---|---|
| The new read state machine alone | 8.0, 8.8, 7.1; it hedged a third of its reads | 11.6, 11.3, 13.1 |
| With AES-GCM datagrams and shared prepared statements | 12.2 on average | 10.7 |
| Reading every waiting datagram at each poll, and the TLS handler (45a404f) | 22.3, 21.1, 18.6; then 17.7, 25.6, 18.5 | 11.8, 11.3, 11.3; then 8.7, 12.7, 9.3 |

Only the last row warmed each router for 20 s before pinning it. A comparison of collectors without that was useless (4.5 to 16.8), since the compiler shared the core.

## Alternating at a small size

22,500 queries/s and a rollout, three alternations of 45a404f and old.

| | New | Old |
|---|---|---|
| Steady, read p99 | 17.7, 22.0, 17.9 | 16.1, 18.9, 16.3 |
| Steady, read p50 | 5.4, 6.1, 6.0 | 5.0, 5.3, 4.8 |
| Steady, router cores | 2.6, 2.6, 2.6 | 2.9, 3.0, 3.0 |
| Twice the load with 3,000 connections, read p99 | 28.7, 23.6, 39.4 | 29.3, 26.8, 154 (12 minutes later) |

None failed. **The new build was slower in every steady pair.** At this size the flash sale does not overload old either.

With `router_poll_batching: never`, in two more alternations, the two routers on undisturbed machines had a p50 of 3.1 to 4.8 against old's 3.8 to 5.2, and a p99 of 9.6 to 14.5 against 10.6 to 14.6,
still with less CPU than old. The third lost so much CPU time that its p99 was 34 to 279 with either build. So batching costs about 1.3 at the normal load, and now starts at eight events a wake-up
instead of 1.5. That keeps it for a flash sale; its gain there was not measured. At full size the change gave 27 against 30 for the median router and cost 3.7 router cores, in runs 35 minutes apart.

## The full size

- The floor right after the two main runs was 83 on every router's machine, which suggests one slow target among the 12. The one before them produced no result.
- In the flash sale three routers had a p99 over 500 for the whole run, and the slowest had all 30 failures. Old was already 3 to 5 s behind before the surge.
- In the 20-minute run, the routers with 12, 14 and 21% steal time had every failed request, in episodes of minutes. Their generators' own send delay had a p99 of 36 to 63. With 384 connections, a
  latency over 51 limits a generator to under its 7,500 a second, so a backlog grows. This is inferred: no profile of those machines was taken.
- Machines were lost without warning: a router's in that run, and a server's while the largest cluster started.
- The catch-up and the migration shared one run to save machine time, so neither has a p99 of its own. The baseline is only the first minute.

## A machine fails

One run of each build at the small size, with pooled clients; the new servers were 45a404f. The slowed machine is the only gain (p99 23 against 101), from the earlier two-replica read.
**The kill is worse** (worst second 1,081 against 668), as it already was from 0.2.0 to 0.3.0. The builds lost different machines, and the cause was not traced. A likely one: a replica has never run the
write path, and servers now optimize later (`cold-start.md`). Warming that path on replicas was not built.

## The upgrade

Old ran 22,500 queries/s with its own generators, five consumers and a rollout, while `cluster restart` of bed8406 took a third of the server machines at a time, and each router in turn. It took 7.5 minutes.
No request failed, 1,152 were repeated after error 1053, 5.6 million events were checked, and all 5,000 tables passed the audit. Read p99 was 39, and up to 164 in single seconds.
Each machine first records its ahead-of-time cache, for about 40 s on its own cores.

## Growth

512 shards on 170 machines, 80 routers with 1,500 pooled connections each, 60 consumers, 1,000,000 queries/s and a rollout, 40 s measured (9764a00). The cluster started and loaded its tables in
under five minutes, and both rollouts reached all 512 shards. No answer was wrong. A third machine was lost, a server's, and its monitor is missing from both runs.

| | Failed; routers with failures | Routers over 1 s | Median router's read p99 | Read p50 | Server + router cores | Tables audited |
|---|---|---|---|---|---|---|
| Defaults, 70 s after the start | 311,244; 4 | 5 | 110 | 23 | 234 + 103 | 4,876 |
| `router_threads: 1`, which halves the connections and fills datagrams better | 749,731; 6 | 16 | 131 | 32 | 200 + 84 | 5,000 |

One thread saves a fifth of the routers' CPU but leaves a slow machine less slack, so the default stays. The limit is the same as in the flash sale: at 12,500 to 15,000 queries/s, a few
routers' machines cannot keep up. Nothing that grows with the number of shards showed as a limit, but no profile was taken, and the status page was not opened. The floor was 123 and 130
for the median machine, with a p50 of 35: its 12 targets each get 83,000 requests a second. No source was changed for growth.

## Builds of the first full-size runs

| | 7bfe812 | 3764489, right before it | Routers of 9764a00, 35 minutes later |
|---|---|---|---|
| Main run: read p99, merged; median router | 1,565; 32 | 44; 30 | 47; 27 |
| Write p99 | 2,834; 58 | 73; 63 | 64; 43 |
| Server + router cores | 95 + 41 | 91 + 35 | 81 + 39 |
| Flash sale: failed; read p99, merged; median router | 4.7 million; timeouts | 30; 3,260; 74, with a floor of 36 | |

The 20-minute run with the migration and the catch-up was 3764489, and the saturated router 45a404f. All precede the fix of stale reads in c7df853. After that migration a server had 143 MB.

## A machine fails, after the work of `failover-stalls.md`

Small size, 384 connections a router in pools of 10. Each cell is the worst second's p99 of all reads, and the slowest write. No request failed. Runs are in order.

| Build | Before any fault | Kill | Cut | Slowed by 100 ms | Power | Read p99; write p99, of the shards in failover |
|---|---|---|---|---|---|---|
| ff02c32 | 27 | 248; 786 | 58; 684 | 29 | 373; 1,434 | 162; 754 |
| Old | 19 | 428; 836 | 84; 651 | 104 | 76; 528 | 187; 506 |
| fa39f1d | 84 | 97; 684 | 64; 856 | 56 | 103; 840 | 94; 569 |
| Old | 32 | 180; 774 | 71; 498 | 109 | 43; 506 | 168; 438 |
| fa39f1d | 32 | 31; 268 | 38; 520 | 29 | 42; 569 | 42; 471 |
| fc3fb7f | 41 | 100; 598 | 42; 758 | 54 | 29; 461 | 59; 500 |
| Old | 25 | 39; 244 | 34; 114 | 105 | 42; 428 | 98; 352 |
| edbe445 | 18 | 90; 489 | 36; 684 and 146; 590 | | 38; 561 | 53; 440 |
| Old | 61 | 438; 1,004 | 72; 836 and 61; 506 | | 350; 1,139 | 307; 713 |

Neither comparison is clean. Old's first three runs shared processes, which earlier failovers had warmed and which had fewer primaries left on the failing machines, while each new build was minutes old.
For the last pair both were restarted, but old ran in a noisier minute and lost other machines to the kill and the power loss. The affected reads are better in every pair; writes are not clearly better or worse.
fc3fb7f and edbe445 detect silence 50 ms sooner than the release does.

Three more alternations of the steady load (edbe445) were spoiled by the schedule: each next generator started on the routers' machines during the last 9 s of a measurement. Merged read p99 was 70, 118 and 130 against
old's 68, 72 and 52, and the median router's 51, 37 and 40 against 70, 62 and 54, with send delays of 27 to 104. They say only that the worst router is no better than old's beside a starting JVM.

## The full size with bc26861

One cluster, in this order. No answer was wrong, no request failed, and all 5,000 tables were audited in each run. 11 to 16 machines had over 10% steal time.

| Run | Read p99: merged; median; worst router | Write p99: merged; median | Server + router cores | Floor: merged; median |
|---|---|---|---|---|
| 20 shards' replicas 90 s behind, on processes three minutes old | 44; 32; 104 | 60; 49 | 99 + 39 | |
| The main run | 68; 25; 1,663 | 105; 38 | 91 + 38 | 22; 20 |
| The 60 s of a flash sale | 561; 118; 1,131 | 676; 160 | | 30; 29 |

In the main run the merged p99 was about 40 except for 20 s, in which one router fell behind; its machine lost 1.25 cores to its host. In the flash sale no router formed a lasting backlog, but the median one was slower
than with 3764489 (118 against 74). Other machines and other changes lie between the two, and the cause was not traced.

A fourth run measured the first 28 shards of a migration against an equal time before. **Its routers' results were lost** with the machines, so target 9's p99 has no full-size figure after the attempts.
