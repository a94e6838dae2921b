issue: 'An idle shard stops if its primary purges the last saved transaction during a restart, after both replicas have.'
failure: 'a fork cannot be excluded'
racy: true
