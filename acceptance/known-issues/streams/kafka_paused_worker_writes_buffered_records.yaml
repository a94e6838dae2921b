issue: 'Without `exactly.once.source.support`, a paused Connect worker writes its buffered records after its successor''s, so deleted rows return.'
failure: 'actual: \[\(1, 1\), \(2, 0\), \(3, 0\)\]'
racy: true
