# Many restarts looked like a restore

Found by a developer (a model) who reviewed an earlier fix.

**Symptom.** With scripted servers, a router exited after a crash loop of all three.

**Cause.** Each restart of all servers skips up to 999 terms. The router ignored the terms of recovering servers, so the skips added up to the gap of 100,000.

**Fix.** Their terms advance its reference too.

A later fix covers [a router that is cut off meanwhile](unobserved-restarts.md).

**Test.** `RestoredShardTest.followsAShardThroughManyRestartsInWhichNoServerRecovers`. There is no cost.
