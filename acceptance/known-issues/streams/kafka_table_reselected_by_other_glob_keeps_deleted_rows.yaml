issue: 'A table that returns to Kafka''s `tables` under another glob keeps the rows that were deleted meanwhile.'
failure: 'actual: 0 failed tasks, and \[\(1, 7\)'
