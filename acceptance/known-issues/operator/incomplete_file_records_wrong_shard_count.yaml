issue: 'A server whose first start after the upgrade reads a `cluster.yaml` without its last shard then refuses the complete file.'
failure: 'belongs to a cluster of 1 shards'
