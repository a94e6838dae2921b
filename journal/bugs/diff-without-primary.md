# schema diff trusted a lagging replica

Found by an independent tester (a model): with `--exit-code` it gave 0 over drift, when only a delayed replica of that shard answered.

**Cause and fix.** The survey takes the most current server that answers. The command now compares only shards whose primary does.

**Cost.** It exits with 1 during an election.

**Test.** `CommandInputTest.diffComparesNoShardWithoutAPrimary`.
