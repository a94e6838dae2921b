issue: 'Once a history has evicted changes, statements on many shards can mix two tables during their swap, unless an earlier, retained rollout has created one of them on all shards.'
failure: 'actual: \[\(.new.,\), \(.old.,\)\]'
