# Configuration that changes on a running cluster

## Problem

Routers read `placement` and `accounts` when they started, so during a rolling restart two of them wrote one key to different shards. A new router or shard needed a new file on every machine, and
a machine with the old one omitted the shard.

## Where the configuration lives

| Option | Result |
|---|---|
| Files, with a hash compared in handshakes | Detects a difference, but a router with its own executors needs no handshake to write. |
| Rewrite each machine's `cluster.yaml` | Impossible in a container, and a replaced server would take its successor's generation. |
| **The cluster file as a system record** | Chosen. A compare-and-set on shard 0 commits it, and it is copied to every shard's log. |

A handshake carries the version, and a client that is behind fetches the file before its connection opens. A server closes its readers' connections when it applies a new list of shards, so no reader gets
a later event without knowing of it. The first router with accounts stores its own file, which needs no upgrade step.

## Keeping old rules from writing

With `query_executors=routers` only MySQL is on a write's path, and a statement on one shard must not wait for Raft.

| Fence | Why not |
|---|---|
| Servers compare a version in each request | They are not on the path. |
| Every router acknowledges the change | A dead machine looks like a paused one, so it blocks changes for ever or needs a `--force` that can be wrong. |
| A lease from the shards' leaders | Every query would stop 5 s after the quorum is lost. |
| A lease from any one server | A replaced server that is cut off together with a router grants it for ever. |
| A version row in MySQL, read in each write | A grant, a table in the user's schema, and a statement for each write. |
| **A lease from a leader, extended by MySQL** | Chosen. |

The change holds a named lock on the MySQL servers for longer than a lease. A router without a leader extends its lease when `IS_FREE_LOCK` answers 1 *while the lease is still valid*. Its readings are then less than a
lease apart, so it cannot miss the lock; once it lapses, only a leader restarts it. The wait is 5 s for that lease, 4 s for the [commit lease](late-writes.md) that a router may have just renewed, and 5 s for a paused executor's
connection. After it, `innodb_trx` shows the commits that MySQL has received and not finished.

Skipping the wait when all routers acknowledge would need a registry of lease holders, since two processes can run under one name. Instead the transition blocks little: only statements whose shards differ.

## What routers run meanwhile

Pausing whole tables would stop everything when the shard count changes. A router computes both routes, and runs the statement if they are the same single shard. Such writes keep the result of the row check true. Triggers are proven
under both placements, and a server that lacks the router's epoch passes the write on.

Rows are always checked, and there is no option to assert that they have moved: a forgotten table would be a silent omission. A check of 1,000,000 distinct values without an index took 3 s, in one run on a busy machine.

## Readers

An added shard starts with a snapshot, since rows can be cloned to it before its log begins. A checkpoint records the version whose shards it covers; without that, a reader that was stopped while a shard was added
and retired would resume without a trace of it. A retirement records the index of the shard's last event, not the log's end, which readers' own records and other databases' transactions keep extending.

## Wrong guesses

- That the servers' generations could tell an added shard from a retired one with its number. A log starts only if a member has generation 0, so the new shard never elected a leader. The version that added the shard
  does that job, and is part of its log's id.
- That `cluster up` could wait for all routers afterwards, as it does at a start. The paused router of the race test held the finished command for five minutes.
- That a read-only directory could pass its creation markers to the state directory. They are never consumed there, so three lost volumes would restart a shard empty. `--new-shard` is explicit.
- That any change of the shards' history should close the readers' connections. The start of a retirement did so just before it surveyed the readers, and so did not wait for unnamed ones.
