# Positions that identify their log, and restore ids

**Problem.** A restore or rollback was inferred: from a term gap of 100,000, file birth times, boot ids and peers' uptimes. More than a dozen journal entries patch that, and three bugs remained.
A disk snapshot reused a position once in 1,000 times, a router took a replacement for a restore, and a shard that a second restore omitted served its later rows.

## Unique terms

| Option | Outcome |
|---|---|
| A 64-bit epoch as a fourth part of a position | Changes every stored position, Kafka offset and consumer. Not built. |
| Random low bits in every term | With 32 bits, 2 million elections reach 2^53. Two candidates of one round get different terms, so the loser deposes the winner. Differences of terms no longer count failovers. Not built. |
| The clock, as restores did | Only 20 random bits fit beside it, and a clock that was once ahead leaves only those. |
| **A random step of up to 2^36 in each unanimous election** | Chosen. |

Every server starts as recovering, so the first election on any new, restored or rolled back disks is unanimous, and ordinary failovers still add 1. Raft needs only that terms rise,
so its safety argument is unchanged. The step applies to a new log too, since a cluster that is created again reused `0:1:5`. It also applies if only two servers recover,
which covers two lost disks beside a server that missed their last election.

`DiskRollbackTest` runs 300 seeds twice under all faults and invariants, cuts all power at a random moment, and lets the runs diverge. They share no later term, and do with a planted range of 20.
At first the runs diverged by skipping a number of one generator, and 9 seeds shared a term. With a generator of its own for each run, none does: the shifted sequences had supplied the same random numbers.

The first version drew the step from the member's generator. In the simulator that is shared, so every scripted scenario got other delays, and two missed a time limit in one seed of 100
(11 ms against 10, and 12,049 against 12,000). The step now comes from the incarnation, as the former skip did. Those limits are evidently not bounds for every seed.

**Lost.** Copies used to continue in a term ordered by the clock. A disk of the discarded continuation now has the higher term half of the time, as it always had after a snapshot. The manual forbids starting it.

## Routers

A router keeps the latest committed position that it has seen. A server gets another log only by a restart, so each connection is checked once: for free if the server is in that position's term,
and otherwise by one question. A failover asks nothing. The state keeps the first index of the last 4,096 terms, so pruning does not leave the question open.
A first version sent a heartbeat after every reply. After a negative one, the router asked again at once, for ever; `RestoredShardTest` hung.

## Restore ids

All machines must get one id without contact, since no node runs.

| Option | Outcome |
|---|---|
| Always require `--id` | Simple, but breaks every in-place runbook, also where the machines have what they need. |
| A random id for each machine, merged at the first start | Agrees within a shard, but not between shards that share no machine, which is the bug. |
| Register each restored shard with shard 0 | Needs calls between shards during recovery. Not built. |
| Derive it from the backup and the previous ids in `cluster.yaml` | A directory from `cluster init` derives the first restore's id again, which is the bug once more. |
| **Derive it only where the data confirms the file, and otherwise require `--id`** | Chosen. On one machine the id is random. |

Machines that derive different ids refuse each other, which loses nothing. The id is compared in the handshake, so replication knows nothing of restores: `RestoreMarker`, `MachineTime`,
`UnrestoredPeers`, three messages and four hooks in the election are gone. Readers refuse only ids that their file lists as replaced, because
[consumers keep old files](bugs/reader-refused-restored-cluster.md) and each of their positions is checked anyway.

**Cost.** A term takes 5 to 6 bytes instead of 1 in each message; not measured. Machines that only run routers or commands need the new `cluster.yaml` after a restore. Unrestored servers wait instead of exiting.
**Tests.** `DiskRollbackTest`, `RestoredShardTest`, `SeveralMachinesTest`.
