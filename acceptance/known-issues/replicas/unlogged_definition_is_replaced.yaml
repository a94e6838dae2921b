issue: 'If a new table is redefined or dropped before Schemalog reads it, a session''s default engine is unknown, and so is a table from another database: its readers are refused, or the shard stops if another table may depend on it.'
failure: 'state following; .* actual 3 1'
