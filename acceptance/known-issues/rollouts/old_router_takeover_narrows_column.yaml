issue: 'A 0.4.0 router that takes over a rollout omits the check on each shard, and can round values without `--allow-breaking`.'
failure: 'expected 1\.2345, actual 1\.23\.'
racy: true
