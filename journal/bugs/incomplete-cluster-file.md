# A cluster file without its last shard hid rows

Found by an independent tester (a model): with such a copy, `COUNT(*)` gave 20 of 30 rows, and `backup` called two of three shards complete.

**Cause.** The shard count is derived from `nodes`, and nothing compared it.

**Fix.** A node sends its count in the handshake, and the connecting side refuses another. A running node ignores a file with another count.
A tester then restarted all nodes from one incomplete file, so each server also records the count beside its data.

**Cost.** One byte in each handshake. Nodes of 0.4.0 neither send nor check it.

**Test.** `ShardCountTest`.
