issue: 'A router exits as after a restore if it has missed both a move of all data directories of a shard, or about 200 restarts of it, and the replacement of the server that answers first.'
failure: 'actual: +the router exits'
racy: true
