issue: 'A paused replica that resumes in a network partition answers `@replica` reads with rows older than `max_replica_lag`.'
failure: 'actual: \[\(10,\)\]'
racy: true
