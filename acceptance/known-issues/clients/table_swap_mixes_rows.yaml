issue: 'A read of several shards mixes the rows of two tables that only some shards have swapped.'
failure: '\[\(''archive'',\), \(''live'',\)\]'
