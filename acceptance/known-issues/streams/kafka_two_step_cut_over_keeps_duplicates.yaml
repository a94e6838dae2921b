issue: 'Kafka sinks keep the duplicates that a two-step cut-over with a new unique key dropped.'
failure: 'actual: 0 failed tasks, and \[\(1, 7\), \(2, 7\)'
