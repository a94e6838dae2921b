issue: 'While a compatible widening rolls out, a read of several shards that sorts or aggregates an expression such as `fee / 3` gets 9001.'
failure: 'actual: .*9001'
