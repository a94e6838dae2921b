issue: 'No snapshot starts while XA transactions overlap.'
failure: 'actual: exit status None, \d+ rows'
racy: true
