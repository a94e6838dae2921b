# The capacity of one machine

The target was 200,000 queries/s on 256 shards and 32 cores, with a read p99 of 10 ms and a write p99 of 20 ms in a rollout, at 85 µs a query. **It is not met.**

## Against 0.4.1

`ROUTERS=5 TABLES=300 ROWS=10000 benchmarks/capacity.sh` at 3a266ff1, alternating with 7421ed51 on 32 idle cores, with syncs to the disk, the audit and 2 consumers. The target has
5,000 tables, which did not fit the time. Every run restarted its cluster, and warmed it for only 20 s. No request failed, and no answer was wrong, in any run that reported.

| Run | Build | Queries/s, seconds | Read p50/p99, ms | Write p99 | Generator's send delay, p99 | Servers + routers + generator, µs |
|---|---|---|---|---|---|---|
| 1 | 0.4.1 | 30,000, 10 | 0.59/12.7 | 16.8 | 6.5 | 264 + 173 + 45 |
| 1 | New | 30,000, 10 | 0.48/3.6 | 6.8 | 0.7 | 201 + 168 + 46 |
| 1 | New | 160,000, 60 | 2.7/21.6 | 30.3 | 14.5 | 54 + 52 + 33 |
| 2 | 0.4.1 | 30,000, 10 | 0.56/19.8 | 22.1 | 15.6 | 253 + 170 + 47 |
| 2 | New | 30,000, 10 | 0.50/2.9 | 6.1 | 0.4 | 196 + 162 + 47 |
| 2 | New | 140,000, 60 | 2.4/11.7 | 17.3 | 4.8 | 61 + 57 + 36 |
| 3 | 0.4.1 | 30,000, 10 | 0.60/102 | 104 | 99 | 253 + 153 + 50 |
| 3 | New | 30,000 and 120,000 | No result | | | |

The last run reached a timeout of 180 s, where the first two had taken 164 and 168. Its output was lost, so the cause is unknown.

The runs at 30,000 still include compilation. 0.4.1's p99 there is mostly its generator's delay, and is 2.3 to 6.1 ms when warm. So they show that latency at a low load has not risen, and no more.

No run on the disk met the limits above 30,000; 140,000 missed the read p99 by 1.7 ms. With the logs on tmpfs, 200 tables, no audit and fixed poll intervals, 140,000 had a read p99 of 5.5 and 6.1 ms
for 26 s (`polling-under-load.md`). 0.4.1 was not run above 30,000 here; it had reached about 50,000, at 325 µs a query and with 5,000 tables.

## What is left

A query costs 105 to 118 µs, against a limit of 10 to 22. `client-socket-path.md` has the router's profile: 45% is the kernel, and the rest is spread over cache misses.

At 160,000 only 21 of the 32 cores were busy, and the generator's own p99 delay was two thirds of the read p99. So the tail there may be the generator, or compilation after the short warm-up, rather than a
lack of cores. That was not traced. The next steps are a longer warm-up, a cheaper generator, and fewer packets from servers, where sending them is a fifth of the time.
