issue: 'With syncs of 1 s, no election ends.'
failure: 'actual: +after \d+ s, in term \d+: OperationalError\(9002'
racy: true
