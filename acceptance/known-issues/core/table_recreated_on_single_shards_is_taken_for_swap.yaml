issue: 'A once swapped table that DDL on single shards created gets 9001 while such DDL replaces it.'
failure: 'actual: OperationalError\(9001'
