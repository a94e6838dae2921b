issue: 'If all servers of a shard are upgraded from 0.4.0 with a `cluster.yaml` that lacks the last shard, they can refuse the complete one until their `shards-N` files are deleted.'
failure: 'belongs to a cluster of 1 shards'
