issue: 'If a second restore of one backup omits all three machines of a shard, that shard serves its later rows. Readers and `backup` notice such an omission only in a cluster''s first restore.'
failure: 'actual: +\[.*, 0\)'
racy: true
