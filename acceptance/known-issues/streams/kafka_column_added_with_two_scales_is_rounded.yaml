issue: "If shards add a column or create a table with different scales while the connector runs, a sink rounds to that of the first shard."
failure: 'actual: 0 failed tasks'
