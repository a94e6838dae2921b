issue: 'If a second restore of one backup omits all three machines of a shard, that shard serves its later rows.'
failure: 'actual: +\[.*, 0\)'
racy: true
