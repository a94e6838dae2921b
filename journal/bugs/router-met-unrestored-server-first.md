# A new router exited after it met an unrestored server

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** A router that was started after a restore exited with "was restored from a backup".

**Cause.** It took its reference term from a running, unrestored replica, so the restored servers' term looked like a new restore.

**Fix.** Until a primary has confirmed a schema index, the router has no view to protect. It adopts the higher term, and disconnects from the servers of the lower one.

**Limit.** A router that has loaded its view from an unrestored primary must still exit.

**Test.** `RestoredShardTest.routerWithoutAViewIgnoresTheUnrestoredServerThatAnsweredFirst`. There is no cost.
