issue: "A Kafka sink silently keeps rounded values if a canary narrows a column of an empty table, and the connector restarts within one `offset.flush.interval.ms` of the shards' first rows."
failure: 'actual: 0 failed tasks, and \[\(\d+, Decimal\(.1\.23.\)\), \(\d+, Decimal\(.1\.23.\)\)\]'
racy: true
