# A delayed replica became the primary, and writes waited for its backlog

- **Found by** an independent tester (a model).
- **Symptom.** `cluster stop` of a primary left the shard without writes for 50 s, although one replica was current.
- **Cause.** Handovers and elections compared only what was stored, not what was applied.
- **Fix.** A follower whose committed entries wait longer than the election timeout tells its leader, which prefers the other. An elected leader with such a backlog passes its role to a follower without one. A leader chosen by a handover keeps it, so `replica promote` works and the role cannot alternate.
- **Left.** A primary of 0.4.0 gets no such notice, and a replica of 0.4.0 sends none.
- **Test.** `SlowMemberTest`.
- **Cost.** One new replication message, for peers of protocol revision 2.

## When both replicas lag

On a loaded machine the same stop once left the shard without writes for 67 s. The current replica lagged by a few seconds too, so the leader took the first follower that answered, the delayed one,
and a leader chosen by a handover kept its role. Only a successor that was named, or reported no backlog, now keeps it; any other passes it on once the other follower has caught up.
Choosing the smaller backlog was not built: it needs the applied index in each notice, and saves only that second handover. Test: `SlowMemberTest.roleFollowsTheFirstReplicaToCatchUpIfBothHadABacklogAtTheHandover`.
