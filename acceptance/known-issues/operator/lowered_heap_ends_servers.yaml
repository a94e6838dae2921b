issue: 'Servers exit with `OutOfMemoryError` if `server_heap` is lowered below their data.'
failure: 'OutOfMemoryError in \[''shard0'
racy: true
