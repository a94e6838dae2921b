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
4. The router reports a lost answer only 9 s after the last renewal, also if the connection was reset: that does not prove the process dead.

Step 3 also releases the row locks of a paused executor, which used to block other writers for as long as the pause.

## What remains

MySQL itself may be slow with a `COMMIT` that it has received, and the executor's clock may stop without MySQL's. In the first case the
transaction holds its row locks, so a locking read and every conflicting write are ordered after it. In the second, its machine resumes with its
wall clock advanced, as stand-ins require too.

This rules out sending a write and its `COMMIT` in one round trip: it could wait for a row lock for 50 s and then commit, with its executor long dead.
