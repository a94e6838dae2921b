issue: 'Kafka sinks keep the rows that a cut-over''s new `CHECK` constraint dropped.'
failure: 'actual: 0 failed tasks, and \[\(1, -7\)'
