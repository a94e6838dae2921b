issue: 'The status page omits a type that drifted on the only shard that a paused rollout has reached.'
failure: 'actual: no warning'
