issue: 'While a date or time column is widened, a read of several shards that sorts or aggregates a `CONCAT` of it gets 9001.'
failure: 'actual: .*9001'
