# A router's path to its clients

## The problem

After the shared datagram paths, a router still spent 41 to 56 µs on a query at 140,000 queries/s, against a limit of about 8. The plan was a client socket path without Netty's
pipeline, no allocation for each query, and batches over flat data. A profile of a query loop (64 shards, 1,000 tables, 512 connections, 16,000 queries/s, no TLS) shows what that could gain:

| Share of the loop | |
|---|---|
| The kernel, sending the reply; on loopback that includes receiving it and waking the client | 26% |
| The kernel, for datagrams, the client's request, polls and sleeps | 19% |
| Routing and planning | 15% |
| Netty's read path and event loop | About 8% |
| Decoding commands and binding arguments | About 7% |
| Encoding results | 5% |
| Preparing statements, which a pool over many tables never finishes | 5% |
| Everything else, with no method over 1.5% | 15% |

Almost every Java method in the list is the first to touch some object: of the connection, the statement, the shard, its link or its plan. There are about seventy such objects for a query.

## What was tried

Three routers served one cluster at the same time, each with its own build or options, on six cores of a machine with a load average of 50 to 130. The figure is the query loop's CPU
in µs a query, in three successive intervals of 10 s. Compilation had not ended, and equal routers may differ by 15%, so these show a direction at most.

| Run | Variant | µs | Verdict |
|---|---|---|---|
| 1 | Before | 75, 74, 76 | |
| 1 | Short replies written straight to the socket; no future for each query | 73, 72, 65 | Kept. The code that it removes had about 4% of the profile. |
| 1 | Also compact object headers | 63, 57, 57 | Kept |
| 2 | ZGC | 70, 70, 73 | Kept |
| 2 | Generational Shenandoah, with compressed references and huge pages | 83, 80, 83 | No |
| 2 | G1 with those, and a pause goal of 3 ms | 79, 85, 90 | No; it also paused for 4 to 8 ms every second |
| 3 | A soft heap limit of 256 MB, as it is | 85, 85, 77 | |
| 3 | 640 MB | 80, 71, 67 | Undecided then; [large clusters now have 512](one-machine-capacity.md) |
| 3 | No proactive collections, and a higher fragmentation limit | 72, 69, 67 | Undecided |

The wrong guess was that smaller references and huge pages must help a profile made of cache misses. Both collectors that offer them were slower.

`SocketWriter` sends directly only while the channel's queue is empty, and hands it whatever the socket does not take, so backpressure and the budgets are unchanged. With TLS it does nothing:
`TlsHandler` already writes its records straight to the socket. It costs 16 KB for each loop.

## Not built

- **Reading without the pipeline.** Netty's read loop cannot be replaced for one channel, so this means a second implementation of connections, with TLS, draining and limits, for about 6%.
- **Stage-by-stage batches over flat arrays.** They could overlap the cache misses of routing, planning and binding, which are a quarter of the loop. They would also need a second path beside
  `RoutedStatement` and `ReadCall`, whose retries, hedges and guard every read must keep. Even at no cost for that quarter, the kernel's 45% remains.
