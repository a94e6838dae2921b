# Late writes on MySQL

## Problem

A router gave error 9005 when an executor had been silent for `query_timeout`. A paused executor later read the request from its socket and
committed it, after the client's next statements. MySQL has no request ids, so nothing there could refuse it.

## Options

| Fence | Why not, or its cost |
|---|---|
| A deadline that the executor checks, as on stand-ins | A stand-in checks and logs on one thread. Here a pause can fall between the check and the `COMMIT`. |
| Another executor kills the silent one's connections | None may be in reach, and it ends other routers' transactions. |
| `DO <error after a time>; COMMIT` as one multi-statement | One more statement a write, and a third clock, which can step back. |
| **A lease, and MySQL's `wait_timeout`** | Two messages a second on a link with writes, and one heartbeat a second on a pooled connection. Nothing for each write. |

## Design

1. While it awaits a commit and the executor answers, a router renews a lease of 4 s, on the executor's clock as stand-ins' deadlines are.
2. The executor checks the lease after the statement has run, directly before `COMMIT`. A cancellation precedes any later lease on the connection.
3. Pooled connections have `wait_timeout = 5`. An executor that pauses after the check, or whose packets a partition holds, finds its connection closed.
4. The router reports a lost answer only 9 s after the last renewal, unless MySQL shows that it is safe sooner. A reset does not prove the process dead.

Step 3 also releases the row locks of a paused executor, which used to block other writers for as long as the pause.

## Sooner than 9 s

When an executor's process dies, MySQL ends its connections at once. The router only has to know which those were.

| Proof that no commit can follow | Why not, or its cost |
|---|---|
| The executor's port refuses connections, or a new process answers | A firewall refuses too, and a `COMMIT` can still be in the network. |
| A named lock on each pooled connection | A session can run `RELEASE_ALL_LOCKS()`, and then commit. |
| The router approves each write's connection | Two more messages and wake-ups for every write. |
| The router asks the process list under the application's account | MySQL lists a thread under the definer while a trigger runs, so a live one could be hidden. |
| **The router approves the pool's connections once, and another server asks the process list** | Chosen. One round trip for a link's first commit on a new connection. |

An executor commits only on connections that it has announced and the router has acknowledged. Once the link has closed, the router asks the shard's other
servers whether the same MySQL server has any of them left. The query reads a table that needs `PROCESS` too, so a missing privilege gives no empty list.
Any other answer leaves the 9 s in force: a paused executor, a thread that still waits for a lock, or a new primary.

Four writers on a busy machine, whose executor got `SIGKILL`, had error 9005 after 32 ms in one run and 94 in another. The longest successful write took 13 and 270 ms.

**Wrong guess:** that a link without an announcement is too rare to matter. A restarted server is cold, so its first writes are slow: one kill caught 17 lost writes,
which took 9 s. That cause was inferred, not traced. Such an executor cannot have committed, so the router now reports at once.

## What remains

MySQL itself may be slow with a `COMMIT` that it has received, and the executor's clock may stop without MySQL's. In the first case the
transaction holds its row locks, so a locking read and every conflicting write are ordered after it. In the second, its machine resumes with its
wall clock advanced, as stand-ins require too.

This rules out sending a write and its `COMMIT` in one round trip: it could wait for a row lock for 50 s and then commit, with its executor long dead.
