issue: 'On a shard without a primary, statements keep waiting for `query_timeout`, and DDL for 60 s.'
failure: 'actual latencies: +\[.*\b(9|1\d)\.\d'
