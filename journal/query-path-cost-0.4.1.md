# What the fixes of 0.4.1 cost on the query path

Write deadlines, the memory charge of short statements, per-row read tracking and the table identity in results all run for ordinary statements.
They were measured together: be3cf3db and 7caec536 alternately, three runs each, on one shared 32-core virtual machine.

```sh
SHARDS=2 ROUTERS=2 CONSUMERS=1 RATES=20000 WORKLOAD=mixed FIRST_WARM_UP_SECONDS=15 SECONDS_PER_RUN=12 \
  CLUSTER=$PWD/.schemalog benchmarks/rollout-load.sh
```

| | 0.4.0 | With the fixes |
|---|---|---|
| Routers' cores | 1.7, 1.7, 1.8 | 1.8, 1.9, 1.9 |
| Servers' cores | 3.2, 3.1, 3.3 | 2.8, 3.1, 4.0 |
| Read p50, ms | 0.49, 0.70, 0.80 | 1.73, 0.93, 0.60 |
| Read p99, ms | 12, 87, 90 | 74, 113, 17 |
| Write p50, ms | 1.41, 2.32, 2.64 | 4.77, 2.90, 1.85 |
| CPU time that the host withheld, s | 3, 62, 73 | 169, 65, 47 |

Routers used 0.1 to 0.2 more cores in each pair. The latencies follow the withheld time, so these runs neither show nor exclude a difference in them.
No request failed or was wrong.

## With the later fixes

The same command, for be3cf3db and 0013ab7b, which adds probes between servers, keep-alives and the counts of an `UPDATE`.

| | 0.4.0 | With the fixes |
|---|---|---|
| Routers' cores | 1.8, 2.0, 1.7 | 1.8, 2.1, 1.9 |
| Servers' cores | 3.4, 3.3, 3.2 | 3.5, 3.5, 3.5 |
| Read p50, ms | 0.66, 0.57, 0.45 | 0.50, 0.61, 0.55 |
| Read p99, ms | 37, 194, 3 | 5, 1163, 18 |
| Write p50, ms | 2.19, 1.75, 1.31 | 1.46, 1.88, 1.65 |
| CPU time that the host withheld, s | 51, 13, 4 | 14, 20, 10 |

Servers used 0.1 to 0.3 more cores. No request failed or was wrong. The stall of 1.2 s in the second run was not traced.

An earlier run, of 9b33bcba, failed a third of its requests: an optional field at the end of a request swallowed the next one in a datagram. No test noticed, since few put two reads in one datagram.
