issue: 'An unreadable page at the boundary of two large log entries is not repaired, and ends its server after every start.'
failure: 'expected ''replica'' at last, actual \[''down'', ''down''\]'
racy: true
