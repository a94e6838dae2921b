# Elections did not settle with syncs of 4 s

**Found by** an independent tester (a model).

**Symptom.** After a primary was paused for 3 s on disks whose syncs take 4 s, no write succeeded within 100 s. With 2 s, an elected primary could lose its role again at once.

**Cause.** A server reads nothing while it saves a term. A connection with a request that was unanswered for two election timeouts was closed, which lost the vote on it. The voter also took the close for the candidate's exit.
The replication simulator has no connections, so it could not show this.

**Fix.** That timeout grows by three times the last save of a term, as the election's does. A candidate repeats its request on a new connection.

**Tests.** `SlowReplicationTest.slowSavesOfATermCloseNoConnection` and `SlowMemberTest.candidateRepeatsItsRequestOnANewConnection`.
On real processes, three writes then succeeded after 82 to 90 s with syncs of 4 s (three runs), and after 41 and 44 s with 2 s.

**Cost.** After one slow save, a connection that a partition has stalled is replaced later, until the next term.
