issue: 'During a swap, statements on many shards mix two tables that were created under the same name, and by a separate rollout on each shard.'
failure: 'actual: \[\(.new.,\), \(.old.,\)\]'
