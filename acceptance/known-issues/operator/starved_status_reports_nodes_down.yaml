issue: 'A `status` that is short of CPU reports healthy nodes as down.'
failure: 'down: \['''
racy: true
