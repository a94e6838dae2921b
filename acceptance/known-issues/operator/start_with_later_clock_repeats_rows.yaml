issue: 'If servers start with clocks that are ahead and then corrected, `--from TIME` repeats earlier rows and `--at` can be refused, for times up to the latest that those clocks showed.'
failure: 'actual: \[(\d, )+4\]'
racy: true
