issue: '`--from TIME` and `--at` are wrong for times at which two of a shard''s three clocks were wrong and, once the primary has restarted, for those at which its log was still ahead.'
failure: 'actual: +\(''old_name'', \[1, 2\]'
racy: true
