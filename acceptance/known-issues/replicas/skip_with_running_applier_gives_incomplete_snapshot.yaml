issue: "Snapshots from a MySQL replica lack a transaction whose GTID was committed there in advance, as an empty one, while its applier kept running."
failure: 'actual: exit status 0, the ids \[1, 3\]'
racy: true
