issue: '`--at TIME` can guess in the gap of a resync by 0.4.0.'
failure: 'actual: exit status 0'
racy: true
