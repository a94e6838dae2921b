issue: 'A stopping primary can hand over to a delayed replica, and writes then wait for it.'
failure: 'actual: +\d+ errors \[900'
racy: true
