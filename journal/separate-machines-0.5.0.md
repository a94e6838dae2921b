# 0.5.0 on separate machines

## The questions

One machine of 32 cores saturates near 200,000 queries/s, and its packets never leave the kernel (`one-machine-capacity.md`). Only more machines can answer these:

1. Do 30 server machines carry the full load of 300,000 queries/s with 40 routers, 60 consumers and TLS, and how far is the p99 from a bare echo's?
2. Do shared datagrams still combine when 40 routers each talk to 30 machines?
3. What gives way first on the way to 1,000,000 queries/s?
4. Does the shared log keep every acknowledged write when machines lose power at the peak? Signals leave the page cache intact.
