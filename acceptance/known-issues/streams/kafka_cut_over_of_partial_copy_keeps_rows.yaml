issue: 'Kafka sinks keep the rows that a cut-over has not copied, as with `pt-online-schema-change --where`.'
failure: 'actual: 0 failed tasks, and \[\(1, 7\)'
