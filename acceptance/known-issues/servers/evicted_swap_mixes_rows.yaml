issue: 'If only some shards swapped two tables under 0.4.1 or earlier, and their histories have evicted the swap, and no rollout of it exists, the upgrade finds no record of it. Statements on many shards then mix both tables.'
failure: 'actual: \[\(.new.,\), \(.old.,\)\]'
