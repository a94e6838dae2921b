# Two running servers undid a second restore

Found by an independent tester (a model): they were cut off while the third machine restored the same backup again. Its server then followed their primary, and the discarded `UPDATE` was back.

**Cause.** Machines must agree on generations whatever data they had, so a second restore of one backup raises none. The marker only withheld a vote, which running peers do not need.
Stopping every leader with a lower term had been tried before, and stopped healthy shards when a restored disk joined late.

**Fix.** The marker also has the term of the data that the restore replaced. A leader near that term is certainly unrestored, and is told to exit.

If the restored machine's previous data is lost too, [uptimes](restore-without-previous-data.md) decide.

**Test.** `SeveralMachinesTest.primaryThatRanThroughASecondRestoreExits`. There is no cost.
