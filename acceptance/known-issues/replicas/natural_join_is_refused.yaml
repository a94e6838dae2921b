issue: 'With several MySQL shards, a `NATURAL JOIN` on the sharding column gets error 9006. Use `USING`.'
failure: 'actual error 9006: .* without an equality of their sharding columns'
