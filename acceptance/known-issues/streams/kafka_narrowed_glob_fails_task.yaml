issue: 'Changing Kafka''s `tables` from `invoice` to `invoice*` and back fails the task, although no change was missed.'
failure: 'actual: 1 failed tasks.*again, so its sinks'
