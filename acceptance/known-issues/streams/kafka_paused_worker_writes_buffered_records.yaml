issue: 'Without `exactly.once.source.support`, deleted rows return if a replaced Connect worker writes its buffered records and is killed before it commits their offset.'
failure: 'actual: \[\(1, \d+\)'
racy: true
