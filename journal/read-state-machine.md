# A read as one state machine

## Problem

A primary read's state spanned `ShardCall`, `PlannedCall`, `ReadCall`, its `Lookup`, `PrimaryRead`, `QuorumRead` and `TermWitness`. The
two-replica read started after a fixed 100 ms and the repeat over TCP after at most 200 ms, so a router that was itself behind repeated
3 million requests in a flash sale. And a slow primary cost its reads at least those 100 ms.

`TermWitness`, `primary_read_mode` and `ConcurrencyLimiter` are last in 7bfe812. The witness had lost to the read index twice at full size.

## Design

`ReadCall` has one main attempt and a list of hedges. One `HedgeScheduler` for each loop has the one delay and the one budget.

| Choice | Options | Why |
|---|---|---|
| What a hedge is | The other relay; the two-replica read; one after the other; **both at once** | The router cannot know which of two servers is slow: a loop sends a shard only about 15 reads a second. Either alone leaves half the cases to the loss timeout, and two steps add a delay. The relayed copy shares a datagram with one half of the two-replica read. |
| What moves the delay | Every late request, as before; **only main attempts that are answered** | With a dead server or 5% loss, the former grows to its maximum just when hedges are useful. |
| The budget | **A tenth of the lookups**; the same with a refund for a hedge that wins | See below. |
| Two delays, for relayed and replica reads | **One** | Replica reads are now rarely hedged. Their p99 was that of primary reads anyway. |
| At most 64 two-replica reads a shard | Deleted | The budget bounds hedges, and around a silent primary a read costs each replica one message, as a relay does. |

## The wrong guess: hedging the router's own delay

The first version refunded winning hedges, and stopped hedging only while statements waited for admission. Saturated on separate machines it
answered 8.0, 8.8 and 7.1 thousand queries a second against 7bfe812's 11.6, 11.3 and 13.1, and hedged 22% of its reads.

The cause was older than the rewrite. A loop read at most 64 datagrams for each poll, so responses queued in its socket, where no admission
sees them. In 7bfe812 the 200 ms timeout hid that by moving nearly everything to TCP (49,000 datagrams against 257,000), which batches
well. With an adaptive timeout nothing moved, iterations stayed at about 100 queries, and a hedge, queued in the same socket, won often
enough to be refunded. Now a router drains its socket, an iteration of 64 calls or more sends no hedge, and there is no refund.

## Measurements

Four shards on one busy machine, 2,000 queries/s, with one primary stopped for 150 ms of every second; one run each, side by side.

| | Read p99, ms | p99.9 | Generator's own p99 |
|---|---|---|---|
| 7bfe812 | 114 | 214 | 46 |
| New | 24 | 41 | 11 |

`benchmarks/silent-primary.sh 4 4000 8`, whose pauses cause elections, showed no gain on that machine: the p99 of the shard in failover was
221 and 86 ms against 111 and 92.
Later runs on the same machine, with a load of 20 to 80 on 32 cores, gave 50, 49, 54 and 136 ms against 93 and 96; the first and the last ran beside those two.
The p99.9 was 179 to 254 against 146 and 169, which is not explained.

In the last run each read of over 20 ms logged its requests. Until the election, about 350 ms into a pause, only a handful did. The others arrived
between the election and the new primary's first answers, and finished together, 50 to 300 ms later: the replicas decline or differ in their terms, and then only
one is left, so no hedge can help. With `-Xlog:class+load`, a first-time primary loaded 136 and 150 classes in that interval, mostly to run the writes that had waited,
on the loop that also serves reads. These reads are 1 to 2% of the window, so the p99 depends on how long that takes. Running the write path on
replicas beforehand might remove this; it was not built.

Between machines at 7,500 queries/s a router, with the delay at the 97th percentile, 2.7% of reads were hedged against 5.0%, and the routers sent as many datagrams.
