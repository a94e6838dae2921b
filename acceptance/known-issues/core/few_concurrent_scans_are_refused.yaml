issue: 'Eight clients that each send one scan of half a second get error 9004 from an otherwise idle server.'
failure: 'actual: [1-8] of 8 scans fail: .*OperationalError\(9004'
racy: true
