issue: 'A `RENAME` from another database, and `CREATE TABLE ... SELECT` under `ANSI` or with table options, can stop the shard.'
failure: 'its table map contradicts the history'
