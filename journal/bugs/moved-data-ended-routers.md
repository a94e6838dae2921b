# Moving a shard's data to other disks ended every router

Found by an independent tester (a model).

**Symptom.** After three stopped servers' current directories were copied, all routers exited as after a restore.

**Cause.** A regression: [copies continue in a restore's term](copied-directories-are-detected.md).

**Fix.** The servers [report that jump as an election](unobserved-restarts.md). As in 0.4.0, routers must be restarted if the copies are old.

**Test.** `MovedDataTest`.

**Cost.** One more message when a router connects to such a shard.
