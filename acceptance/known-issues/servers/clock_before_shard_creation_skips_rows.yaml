issue: 'If the clocks are set back to over a minute before a shard''s creation, and its primary has never restarted, `--from TIME` can skip rows for a time in between.'
failure: 'actual: +\[(2, )?3\]'
racy: true
