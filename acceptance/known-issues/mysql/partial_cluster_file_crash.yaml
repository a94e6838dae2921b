issue: 'Servers exit on a `cluster.yaml` that is copied only up to its `mysql` section.'
failure: 'cluster.yaml has no mysql section'
