issue: 'If a table drifts on the only shard where a paused rollout has created it, the status page reports it as absent from the others, or omits a dropped table, primary key or `FULLTEXT` index.'
failure: 'actual: warnings name \[\]'
racy: true
