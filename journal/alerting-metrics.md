# Metrics to alert on

## Problem

Routers exported only a sum of query times, from which no percentile follows, and nothing about rollouts or drift.

## Latency

A query already incremented a counter and added to a sum. The counter became one of 18 buckets, found by a linear scan, and the old
counters are now derived from the buckets, so the number of atomic operations is unchanged. In a one-thread loop over log-normal
durations around 1 ms, four alternating runs took 12.4 to 13.0 ns of CPU a query before, and 13.1 to 15.1 ns after. That loop has warm caches.
Power-of-two buckets would need no scan, but have no boundary at the 5 and 10 ms that objectives name.

## Rollouts and drift

Listing rollouts on each scrape would make 40 routers read 200 records from shard 0, and fail in the incidents that matter. Every router
already reads the unfinished rollouts once a second to watch their leases, so the metrics reuse that read.

The cluster is mixed for as long as rollouts run, so an alert on differing tables would always fire. Drift therefore excludes the tables of
unfinished rollouts. The comparison follows the catalogs' hash trees on its own thread; the scrape runs on the tracker's loop.

## Found by the test

`MonitoringTest` requires a sample for every metric that the rules name. It failed at first: between a reader's exit and the log entry
that records it, no server reported its lag, which would have reset a pending alert. The server that it left now reports it meanwhile.
