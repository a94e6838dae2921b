# A client's DDL on MySQL shards

## Problem

Frameworks migrate through their own connection, and routers refused all DDL. It had to keep the rollout's guarantees (once on each shard, saved before
the reply, resumed by another router), use the client's privileges, and leave an unsharded table on its shard.

## Whose privileges

| Option | Result |
|---|---|
| Forward the text like a write | No record of a half-done change, and MySQL cannot recognize a repetition. |
| The cluster's account, after evaluating the client's `SHOW GRANTS` | Predicts MySQL: roles, wildcards, partial revokes, and a table of statements and privileges. A miss is an escalation. |
| The cluster's account, after a harmless form of the statement as the client | From MySQL's source as remembered, not tried: `PREPARE` checks only `CREATE TABLE`, and the read-only and XA errors precede the check. |
| The leader's attempt connects as the client | Chosen. MySQL decides, and the cluster's account needs no DDL grant. |

The account travels among the rollout's session variables, so no stored format changed. The cluster's connection checks that the server is the primary,
and stays open across the client's login. Killing another account's connection needs `CONNECTION_ADMIN`, so the kills after a failover log in as its owner.

## Which shards

A rollout could already store a script for each group of shards. `ScriptPlacement` uses that, also for `rollout start`, and splits a `DROP` of several tables.
Creating unsharded tables everywhere would have needed no change to drift, but a foreign key to the empty copies would reject every row.

## A failure on one shard

MySQL has no transaction over several servers' DDL, so three checks keep the usual failures from being partial.

- Rows: the scans of a revert (`FailureCheck`) run first. Their time limit lets a large table pass unchecked.
- The sharding column: a statement that drops or retypes it is refused.
- **Wrong guess:** that shards with equal definitions accept the same statement. A foreign key from an unsharded table exists on one shard, so `DROP TABLE` or
  `TRUNCATE` of its parent would fail there and empty the others. Statements that can discard something now begin on such shards alone.

A statement took 130 to 400 ms on three small shards, on a machine with a load of about 100 on 32 cores.
