issue: 'Eight concurrent scans of half a second get error 9004 from an otherwise idle server. When CPU is short, large statements can also cause an election or delay other tables.'
failure: 'actual: [1-8] of 8 scans fail: .*OperationalError\(9004'
racy: true
