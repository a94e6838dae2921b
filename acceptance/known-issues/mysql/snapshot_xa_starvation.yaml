issue: 'No snapshot starts while XA transactions overlap.'
failure: 'actual: exit status None, 0 rows'
racy: true
