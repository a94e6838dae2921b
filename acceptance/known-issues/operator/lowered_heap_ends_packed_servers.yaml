issue: 'Packed servers end with `OutOfMemoryError` if `server_heap` is lowered below their data.'
failure: "OutOfMemoryError in \\['shard"
