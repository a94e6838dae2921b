issue: 'If a candidate fails in an election during which a sync took 10 s, the other two servers wait up to 45 s before they elect a primary.'
failure: 'of the disks'' recovery: expected True, actual False'
racy: true
