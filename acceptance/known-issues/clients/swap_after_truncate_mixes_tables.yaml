issue: 'A read of several shards mixes tables that only some shards have rotated among three names.'
failure: 'actual: +\[\(1, ''live''\), \(3, ''spare''\)\]'
