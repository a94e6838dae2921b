issue: "If a table has been empty since the Kafka connector's snapshot, and its first row comes from a canary that has narrowed a column, a sink rounds the other shards' values."
failure: 'actual: 0 failed tasks'
