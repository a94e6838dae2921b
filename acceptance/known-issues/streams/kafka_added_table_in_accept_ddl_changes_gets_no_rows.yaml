issue: 'A table added to Kafka''s `tables` gets none of its existing rows if `accept.ddl.changes` matches it.'
failure: 'actual: 0 failed tasks, and \[\(99, 99\)\]'
