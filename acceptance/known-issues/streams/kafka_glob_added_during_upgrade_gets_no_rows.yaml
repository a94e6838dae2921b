issue: 'A table that is added to a Kafka connector at its first start after the upgrade gets no existing rows.'
failure: 'actual: 0 failed tasks, and \[\(0,\), \(2,\)\]'
