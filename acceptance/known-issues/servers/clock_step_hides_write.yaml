issue: 'A write within 100 ms after all clocks of a shard step forward gets the former time, so `--from TIME` skips it.'
failure: 'actual: \[\d'
racy: true
