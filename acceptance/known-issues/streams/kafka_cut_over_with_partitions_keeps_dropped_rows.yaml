issue: 'Kafka sinks keep the rows for which a cut-over''s copy has no partition.'
failure: 'actual: 0 failed tasks, and .*\(200, 8\)'
