issue: 'If a new table is redefined or dropped before Schemalog reads it, one from another database stops the shard, and a session''s default engine is not recorded.'
failure: 'actual stopped .*comes from another database'
