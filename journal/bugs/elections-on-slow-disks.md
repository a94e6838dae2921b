# No election ended while syncs took a second

- **Found by** an independent tester (a model).
- **Symptom.** After the primary was killed, two replicas went through term after term.
- **Cause.** Saving a term and starting its segment take two syncs each, on the event loop. The winner stepped down before its follower could answer, and any contact with a leader reset the backoff.
- **Fix.** A term has failed unless an entry was committed in it. Until that commit, voters, followers and the leader wait for the election timeout, doubled after repeated failed terms up to 32 times, plus three times their own last save of the term.
- **What failed.** With only the election timers extended, two followers still deposed each new leader while it started its segment. Refusing pre-votes after a vote did not help; extending their failure detection did.
- **Left.** The syncs are still on the event loop, so on such disks a new segment can cost an election.
- **Test.** `SlowMemberTest`, for which the simulator blocks its event loop during syncs.
- **Cost.** After several failed terms, a candidate that dies is replaced later. Not measured.

## A slow disk loses to a healthy one

With equal logs the lower member number won, whatever its disk, and a handover went to the first follower that had the whole log.

| Option | Result |
|---|---|
| A slow member delays its campaign | Rejected on paper: the two followers notice a silent leader up to an election timeout apart, so any shorter delay still loses the race, and a longer one slows every failover with one slow survivor. |
| A slow member never campaigns | The shard would stop when only that member has the last entries. |
| **Requests and acknowledgements carry the sender's sync time** | Chosen. A voter with an equal log refuses the pre-vote of a much slower candidate and campaigns at once. It has no timer, and sends no further message. |

Without the comparison, `SlowMemberTest` fails at seed 0 for a crash, an isolation and a handover; with it, all 100 seeds of each elect the healthy replica. No existing simulation changed.
A disk that became slow while its shard was idle is unknown until its next syncs.

A replica behind a cut link also took the role to balance the load, which left the third server without a primary. Clock replies now say whether the sender hears the third member.
