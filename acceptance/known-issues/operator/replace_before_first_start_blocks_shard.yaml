issue: 'A shard never gets a primary if a server is replaced before its first start.'
failure: 'has no primary \(3 of 3 servers answer\)'
