issue: 'On a shard without a primary, DDL waits for 60 s.'
failure: 'actual: +after \d\d+\.\d s, OperationalError\(9002'
