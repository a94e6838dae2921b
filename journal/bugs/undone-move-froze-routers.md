# A router gave 9002 for good after a move was undone

Suspected in an earlier review, and reproduced by a developer (a model).

**Symptom.** A shard ran on copies of its data directories, and then on the originals again. It served, but a running router found no primary and logged nothing.

**Cause.** A regression: [the copies continue in a restore's term](moved-data-ended-routers.md), so the router ignored the originals as unrestored servers.

**Fix.** If all three servers are that far behind, the router exits as after a restore. Its view may contain changes that only the copies had, and must never go back.

**Test.** `RestoredShardTest.noticesThatAllServersHaveReturnedToTheirDataFromBeforeAMove`.

**Cost.** All routers must be started again after such a return, also for the other shards.
