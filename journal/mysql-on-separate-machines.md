# MySQL on separate machines

## The question

One machine of 32 cores runs 16 shards of MySQL at about 12,000 requests a second, with [mysqld taking most of it](steady-load-on-mysql.md).
The main job has 64 to 256 shards, 14 to 40 routers and 100,000 to 300,000 requests a second. Only more machines can answer:

1. Do routers sustain that rate in a rollout without a failed or wrong answer, and how far is their p99 from that of direct connections over the same network?
2. Does a mysqld stay under 500 connections, with 20,000 at the routers?
3. Should executors run in the routers or in the servers at that size? [The default's threshold](executor-placement.md#the-default) is calculated, not measured.
4. How long do 64 and 256 shards of 5,000 tables take to attach, and what grows with their number?
