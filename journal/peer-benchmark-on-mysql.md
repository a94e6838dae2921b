# Comparing routers with direct MySQL and other proxies

**Problem.** The load generator spoke only to stand-ins, and the one comparison with a peer used sysbench's closed loop on another backend.

| Option | Verdict |
|---|---|
| sysbench for all subjects | No. It is a closed loop, checks no answer, and cannot send each key to its own server. |
| `bench run` with other routes | **Chosen.** Every subject gets the same arrivals, statements and checks. A route is a list of endpoints for all shards, or one for each. |

- **A direct read of four shards is four concurrent statements.** In sequence they would have raised the baseline's tail, in the routers' favour.
- **The cluster follows MySQL during every subject's run,** and makes the rollouts of the direct and HAProxy runs too. Stopping it would discard its compiled code between alternating runs. The baseline
  therefore includes MySQL's cost of the binary log connections; point selects have none.
- **The audit reads each shard by name and adds the sums itself,** so that it does not depend on the merge that it checks.
- **Tables are created once,** in the data directory that every server copies, instead of 5,000 times on each of 48 servers.
- **The locked table has a generator of its own.** Its 9,000 waiting requests would otherwise take every connection of the client, and the other tables would stall there.

**Wrong guesses.** The fleet first had `sync_relay_log=1`, so that a replica could confirm a write before applying it. With 48 servers on one disk, even direct connections then fell
seconds behind at 15,000 requests a second, and loading reached 40 commits a second for each shard. The default is now MySQL's.

ShardingSphere-Proxy 5.5.3 first seemed to answer wrongly in 6,385 cases. It lacks `CLIENT_DEPRECATE_EOF`, which our client assumed, and it labels a prepared result's `DATETIME` as `TIMESTAMP`.
The client now reads both.

**ShardingSphere-Proxy fell behind in every early run, and the cause was ours.** The scripts started it without a `logback.xml`, so it ran at the level `DEBUG` and
logged a hex dump of every packet: 106 MB in 18 s at 500 point selects a second. A short warm-up and too few cores had been blamed. With the level `INFO` it keeps up.
`benchmarks/shardingsphere/run.py` lacked that file from its first commit too, so its comparisons with stand-ins (8 to 15 times less CPU, in
[0.2.0](performance-0.2.0.md), [0.3.0](performance-0.3.0.md) and the entries of that time) overstate the proxy's cost by an unknown factor. They were not repeated.
