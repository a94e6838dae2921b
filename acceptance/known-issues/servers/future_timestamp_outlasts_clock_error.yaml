issue: '`--from now`, `--from TIME` and `--at` are wrong with unequal server clocks, even after these are corrected.'
failure: 'actual: +\(''old_name'', \[1, 2\]'
racy: true
