issue: 'If a server is replaced before its shard has ever started, and while a peer is down, the shard waits until the command is repeated with `--new-shard`.'
failure: 'has no primary \(3 of 3 servers answer\)'
