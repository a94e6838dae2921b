issue: 'If a swap of two tables is unfinished at the upgrade from 0.4.1 or earlier, and a shard has evicted changes from its history, statements on many shards can mix both tables until the swap ends. Finish it before the upgrade.'
failure: 'actual: \[\(.new.,\), \(.old.,\)\]'
