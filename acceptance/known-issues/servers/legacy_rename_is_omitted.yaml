issue: '`SELECT *` omits a column that 0.1.0 renamed on one shard, once that rename is pruned.'
failure: 'actual: +\[\(0, None\)'
