issue: '`--from POSITION` skips rows after all data directories are replaced with plain old copies.'
failure: 'expected exit status 4, actual 0'
racy: true
