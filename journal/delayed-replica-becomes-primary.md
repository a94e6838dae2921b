# A delayed replica became the primary, and writes waited for its backlog

- **Found by** an independent tester (a model).
- **Symptom.** `cluster stop` of a primary left the shard without writes for 50 s, although one replica was current.
- **Cause.** Handovers and elections compared only what was stored, not what was applied.
- **Fix.** A follower whose committed entries wait longer than the election timeout tells its leader, which prefers the other. An elected leader with such a backlog passes its role to a follower without one. A leader chosen by a handover keeps it, so `replica promote` works and the role cannot alternate.
- **Left.** A primary of 0.4.0 gets no such notice, and a replica of 0.4.0 sends none.
- **Test.** `SlowMemberTest`.
- **Cost.** One new replication message, for peers of protocol revision 2.
