# CPU and scale beside MySQL

All runs were on one 32-core machine with a load average of 25 to 100 from other work, where the same consumer's CPU time varied by a
factor of two within minutes. Variants alternated or ran at the same time.

## Target 12

`benchmarks/debezium/beside_mysql.py`: both read the same binary log to JSON lines, 100 rows of 12 columns in a transaction, after 5,000
tables and 5,000 changes. CPU includes the start of every process: for Schemalog three members, a router and the consumer. These runs
called the script's measuring functions on one prepared backlog, so that two builds could alternate.

| | Before | After | Debezium |
|---|---|---|---|
| µs a row, 3 million rows | 20.6, 20.3, 20.7 | 14.0, 14.9, 14.4 | 41.4, 39.6, 40.4 |
| µs a row, 9 million rows | 13.8, 13.1, 13.5 | 10.3, 10.1, 10.5 | Not run; 33 to 35 after its first event |
| µs a row for each of 60 consumers | 4.4 on another day | 5.0, one run | |
| First event after a resume, s | 0.65 to 0.66 | 0.53 to 0.61; up to 0.94 with a cold class archive or longer log | 6.2 to 9.3 |

Both CPU targets are missed: 2.8x against 4x, and 8x against 10x. Between the two sizes a further row costs 8.2 µs, which is a quarter of
Debezium's. An earlier run of 400,000 transactions of one row gave both about 105 µs, starts included; it was not repeated.

The guess was that decoding rows dominates. Of 63 s of CPU, the tailer took 2, the servers' compilers 25, their collectors 4, checkpoints 3
and the consumer 11. The stand-in's options compile early, for the latency of queries, which these servers do not answer.

| Change, one run each | µs a row |
|---|---|
| None | 21.2 |
| Only the first compiler, also in the consumer | 15.9. Rejected: the tailer then takes twice the CPU for ever. |
| The optimizing compiler after 100,000 calls | 16.5 |
| After 15,000 calls, and a young generation of 32 MB | 16.7 |
| **After 100,000 calls, and 32 MB** | 16.4; the collectors take 1.2 s instead of 3.8 |
| **Also a checkpoint every 128 MiB instead of 16** | 15.9; checkpoints take about 1 s instead of 3.5 |

A checkpoint encodes the whole history, and replaying rows that nobody stores is cheap. The costs are 24 MB more heap, and a longer replay
after a restart.

Seven sets of JVM options for the consumer ran at the same time, five times. None gained more than 9% (less inlining), so none was adopted.
Its profile is flat: a third writes JSON, and a quarter compiles.

## Many shards

`benchmarks/mysql/many_shards.py`, one run each:

| | 1 shard, 5,000 statements | 16 shards, 500 statements |
|---|---|---|
| Start and attach | 19 s | 23 s |
| Snapshot of 5,000 tables of one row | 17 s | 21 s |
| Rollout | 121 s | 42 s |
| Its CPU for a statement and shard: Schemalog, MySQL | 16 ms, 46 ms | 35 ms, 58 ms |
| Peak memory of a server, of the router | 149 MB, 352 MB | 148 MB, 313 MB |

No phase grew with the count of shards beyond the machine's CPU, and the profile of a rollout has no work for each table of the database. The largest item was the
driver's search of the class path in each new connection, so its codecs are now cached; that was not measured by itself. A snapshot's CPU is
mostly MySQL's. All 5,000 tables on 16 shards were not altered in one run.

With a row and a column changed under `sql_log_bin=0`, the script reports that shard's columns, rows and missing change.
