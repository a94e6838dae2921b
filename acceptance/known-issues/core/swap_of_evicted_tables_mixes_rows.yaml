issue: 'Once a history has evicted changes, statements on many shards can mix two tables during their swap: if both are older than that, or separate rollouts created them under one name.'
failure: 'actual: \[\(.new.,\), \(.old.,\)\]'
