issue: '`--from now`, `--from TIME` and `--at` are wrong with unequal server clocks, even after these are corrected.'
failure: 'actual: +\[2?\], exit status 0'
racy: true
