# Reads around a stalled process

## The problem

On 30 server machines, three or four always lose a third to a half of their CPU time to their hosts (`separate-machines-0.5.0.md`). Hedges were meant to hide that, and did not.
With 150 ms added to three machines, a router's read p99 was 160 ms: the delay itself.

- A read on a primary needs two machines, so three of 30 delay 17% of all reads. The hedge budget is 10%.
- A router's loop sends a shard 15 reads a second, and remembered a slow replica for one second and one shard. It had to learn of one slow machine 26 times a second.
- Nothing avoided a slow primary before the hedge delay.

## Design

Each loop keeps one time for each server process: when it sent the first lookup after the newest answered one. The process is stalled if that is twice the median latency ago, and a lookup that was sent well after it
has been answered elsewhere. The second condition spares all processes when the router itself is late. A relayed read counts against both of its processes, and any timely response clears the one that is innocent.

A read then takes the other replica. If its primary is stalled and both replicas are not, it starts as a two-replica read, which was already linearizable. A decline, different rows or the hedge delay start the usual attempt.
A process with a steady latency L so gets about twice the median over L of its reads, which test it. No timer or probe is needed.

## Measurements

40 routers, 30 server machines, 150,000 queries/s, 150 ms added to what three machines send. The rule was switched every 10 s in running routers. Each figure is the read p99 of a window, in ms,
as the median over its last 8 seconds and 14 routers. No request failed.

| Variant | Off | On |
|---|---|---|
| Late after the hedge delay; after 0.3 of it | 338, 214, 187 | 197, 183, 223; 227, 215, 322 |
| Late after 3 medians; after 2. A bypass takes a quarter of a hedge's token. | 159, 158, 177 | 84, 155, 157; 154, 155, 167 |
| **The same without a budget** (2 was chosen) | 160, 159, 159 | 88, 39, 44; **43, 34, 56** |

Over all routers, the last row had 351, 321 and 203 off, and 297, 75 and 136 on; the routers with the most steal time decide that figure. Writes stayed at 330 to 350, since they need their primary.

Without the added delay, at 300,000 queries/s, the first variant changed nothing: 257, 155 and 118 off, and 266, 145 and 103 on.

**Wrong guesses.** That the hedge delay is a good threshold: it follows the 96th percentile, so a few slow machines raise it to their own latency. And that a bypass needs the hedges' budget: they had spent it on the very reads that a bypass
makes cheaper, so only 194,000 reads bypassed, against 677,000 without. It needs no budget, since it adds one packet, and needs two prompt replicas.

## Not built

Moving leaders off a slow machine would help writes too. Steal time moved between machines within a minute, which is the balancer's own delay, and the two other machines had no room for half as much again.
