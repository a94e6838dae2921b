# The baseline

The tag `baseline` is commit b0c6693, the first on which the demo passed with rollouts, streams and TLS in place.

| Run | First figures |
|---|---|
| A quarter of the full load (75,000 queries/s, rollout, 60 consumers) on ten 8-core machines | Never caught up: read p50 7.1 s, 835,000 requests failed, 0 wrong answers. Stream lag p99 257 ms. |
| 16 shards of 5,000 tables, 20,000 queries/s, rollout, one 32-core machine on a contended host | Read p99 202, 246 and 35 ms; 11 to 16 server cores; server PSS about 195 MB; 0 violations. |

The tag has one known flaw as a baseline: sysbench with prepared statements runs on it only with one table, or with
`--db-ps-mode=disable` (`prepared-statements.md`). `bench monitor` fails on it with TLS, so a later build's monitor is used.
`docs/performance.md` compares it with the release.
