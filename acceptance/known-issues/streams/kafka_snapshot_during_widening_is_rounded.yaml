issue: 'Debezium''s JDBC sink rounds a `DECIMAL` whose scale differs between shards when the connector takes its first snapshot.'
failure: 'actual: 0 failed tasks'
