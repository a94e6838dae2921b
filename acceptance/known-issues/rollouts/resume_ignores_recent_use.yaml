issue: '`rollout resume` does not repeat the check of `--require-unused-for`, and drops a column that was just written.'
failure: 'column memo exists on shard 1: expected True, actual False'
