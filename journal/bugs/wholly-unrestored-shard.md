# A shard without a restored machine served its later rows

Found by an independent tester (a model).

**Symptom.** Three of six machines were restored. One `SELECT` returned restored and unrestored rows.

**Cause.** Only a shard's own members compared generations.

**Fix.** A server sends its generation in the handshake. Routers and readers refuse one below that in their `cluster.yaml`. `backup`, which a second tester (a model) showed to include such a shard, refuses one whose majority has generation 0.

**Not fixed.** Machines must compute equal generations without contact, however often each repeats the command, so a second restore of one backup raises none: the known issue `unrestored_shard_serves_after_second_restore`. Servers of 0.4.0 send none.

**Test.** `SeveralMachinesTest.restoredMachineReadsNoShardWhoseServersAreAllUnrestored`.

**Cost.** Up to five bytes in each handshake.
