issue: '`--from now`, `--from TIME` and `--at` are wrong if two of a shard''s three clocks are wrong, even after these are corrected.'
failure: 'actual: +\(''old_name'', \[1, 2\]'
racy: true
