issue: '`cluster restart` and `cluster wait` ignore a server whose syncs hang, and the restart can leave its shard without a primary.'
failure: 'errors of writes: expected \[\], actual \[900'
racy: true
