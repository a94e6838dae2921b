issue: 'After a restart that sets the clocks back before TIME, `--from TIME` skips rows and `--at` gives a later definition if the shard was idle from TIME until an election over a minute later.'
failure: 'actual: +`stream --from T` gives \[3\]'
racy: true
