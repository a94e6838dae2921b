# No election ended while syncs took a second

- **Found by** an independent tester (a model).
- **Symptom.** After the primary was killed, two replicas went through term after term.
- **Cause.** Saving a term and starting its segment take two syncs each, on the event loop. The winner stepped down before its follower could answer, and any contact with a leader reset the backoff.
- **Fix.** A term has failed unless an entry was committed in it. Until that commit, voters, followers and the leader wait for the election timeout, doubled after repeated failed terms up to 32 times, plus three times their own last save of the term.
- **What failed.** With only the election timers extended, two followers still deposed each new leader while it started its segment. Refusing pre-votes after a vote did not help; extending their failure detection did.
- **Left.** The syncs are still on the event loop, so on such disks a new segment can cost an election.
- **Test.** `SlowMemberTest`, for which the simulator blocks its event loop during syncs.
- **Cost.** After several failed terms, a candidate that dies is replaced later. Not measured.
