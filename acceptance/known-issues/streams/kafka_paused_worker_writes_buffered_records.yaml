issue: 'Without `exactly.once.source.support`, a paused Connect worker writes its buffered records after its successor''s, so deleted rows return.'
failure: 'actual: \[\(1, \d+\)'
racy: true
