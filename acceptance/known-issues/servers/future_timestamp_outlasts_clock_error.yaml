issue: '`--from TIME` and `--at` are wrong for times at which two of a shard''s three clocks were wrong, and can be for times that these showed twice or, after a restart, at which the log was still ahead.'
failure: 'actual: +\(''old_name'', \[1, 2\]'
racy: true
