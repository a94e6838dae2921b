issue: 'The status page omits drift on the only shard that a paused revert has reached, or a rollout that creates or renames that table or keeps old names.'
failure: 'actual: no warning'
