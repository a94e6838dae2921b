# Failing statements asked every primary

- **Found by** an independent tester (a model).
- **Symptom.** At 256 shards, queries on a dropped column disconnected all of a router's views, and it ran out of memory.
- **Cause.** Each such statement had every primary confirm the views, as did each missing table, refused cross-shard write and `SHOW`. A renamed name asked every unchanged shard twice more, and a read without a key once more for each part.
- **Fix.** Statements share the next refresh (`ViewRefreshQueue`), and the tracker combines requests for one shard and table. A view's periodic confirmation is never refused. A statement of many shards checks one failing part before it starts the others.
- **Rejected.** Sharing the refresh in flight, which can miss a change acknowledged before the statement. Asking one shard for each definition, which misses a table that was dropped and created again.
- **Test.** `ViewRefreshTest`.
- **Cost.** Concurrent failing statements, `SHOW`s and DDL wait up to 0.1 s more at 256 shards. If clients use many partly removed tables at once, some get 9001 instead of 1146 or 1054.

## Measurement

256 shards, packed 64 servers to a process, and one router, with default heaps on one 32-core machine whose load average was 39 to 70 from other work.
9,600 PyMySQL connections each sent one statement a second for 20 s, reading each reply before the next. Another connection read an unchanged table and
`SHOW SHARD VERSIONS` about every 20 ms. "Half" is a change on 128 shards. The rows follow each other on one cluster.

| Statement | Views disconnected | Slowest other read | Outcomes |
|---|---|---|---|
| Valid lookup | 0 | 33 ms | 198,400 results |
| Dropped column | 0 | 633 ms | 201,600 × 1054 |
| The same, without a key | 0 | 131 ms | 198,400 × 1054 |
| Half-renamed column | 0 | 95 ms | 102,081 results, 99,519 × 1054 |
| The same, without a key | 0 | 275 ms | 201,600 × 1054 |
| Half-renamed table | 0 | 65 ms | 101,278 results, 98,722 × 1146 |
| 200 half-dropped tables | 0 | 159 ms | 78,611 results, 12,723 × 1146, 63,866 × 9001 |
| 9,600 missing tables | 0 | 739 ms | 200,000 × 1146 |
| Cross-shard write | 0 | 57 ms | 201,600 × 9006 |
| `SHOW COLUMNS` | 0 | 66 ms | 195,200 results |
| `SHOW TABLES` | 0 | 55 ms | 193,029 results, 5,371 × 9004 |

A second run, at a load average of 55 to 94, also disconnected no view; its slowest other read took 725 ms. The router used 0.9 to 2.0 cores in both.
On 0.4.0 the dropped column disconnected all 256 views, and the router exited with `OutOfMemoryError`.
