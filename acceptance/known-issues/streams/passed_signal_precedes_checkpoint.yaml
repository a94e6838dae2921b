issue: 'Without `--exec`, "has passed" precedes the checkpoint, so rows of the old structure can follow it after a crash.'
failure: 'actual: [1-9]'
racy: true
