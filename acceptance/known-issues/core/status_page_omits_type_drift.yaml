issue: 'The status page omits drift on the only shard that a paused revert, or a paused rollout that keeps old names, has reached.'
failure: 'actual: no warning'
