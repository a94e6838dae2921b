# Blocked tables and a shared pool

## Problem

A statement that waits for a metadata lock keeps its pooled connection. With a limit for each table, 26 blocked tables still took all 128, and
`FLUSH TABLES WITH READ LOCK` blocks the writes of every table. Sixteen writes on one locked row, or sixteen clients that did not read their
results, also kept all reads from their table.

## Options

| Option | Result |
|---|---|
| A smaller limit for each table | Every blocked table still takes one connection. |
| A pool that grows | MySQL's default `max_connections` is 151. |
| `lock_wait_timeout` | At least 1 s, and it is the client's setting. |
| `max_execution_time` on a sentinel that runs first | A timer and a transaction for every read. |
| **Preemption** | Nothing until three quarters of the pool are busy. |

## Design

Statements queue by their tables, and reads apart from writes. When connections are scarce, the pool reads `SHOW PROCESSLIST` with the statements'
own account. It closes the connections that wait for a lock other than a row's, kills their threads, and queues their statements again: none has
committed or returned a row. Such a queue then runs one statement at a time, and all of them share a quarter of the pool, in turns of a second.
A result that has begun to stream no longer counts against its table.

A transaction that blocks after its first statement keeps its connection, since only a rollback could free it.

## Wrong guesses

- **That `KILL QUERY` ends a blocked read.** Its pipelined sentinel then waited for the same lock. A cancelled autocommit statement now loses its connection.
- **That a cancelled result needs no flow control,** since the router discards it. Twenty of them queued 128 MB before their `KILL` arrived, and the
  transport closed the router's connection with all its other statements.
- **That a failed confirmation should be repeated until `query_timeout`.** After a primary's death its statements waited those 10 s, with a successor
  serving, and the router then had no time left to move them. A confirmation now fails once every replica has denied it, and an unconfirmed commit
  once a successor lacks it. Under load, clients continued 0.1 to 0.35 s after a promotion, on a machine with a load average of 100.
