issue: 'Kafka sinks keep the values of a column that a cut-over drops and adds again.'
failure: 'actual: 0 failed tasks, and \[\(1, 7\)'
