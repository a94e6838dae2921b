issue: 'A MySQL definition that 0.4.0 misread, such as an index `WITH PARSER`, shows as drift between a shard that was resynchronized after the upgrade and the others.'
failure: '(?m)^ *[-+~] .*WITH PARSER'
