issue: '`--from POSITION` skips rows about once in 1,000 times that all data directories are replaced with plain old copies.'
failure: 'expected exit status 4, actual 0'
racy: true
