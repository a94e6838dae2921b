# Session state on shared connections

## Problem

Sessions share MySQL's connections, so the first router refused whatever a connection remembers: user variables, temporary tables, locks,
routines, most system variables, and `LAST_INSERT_ID()` inside an expression. It predicted from an insert's text whether MySQL had generated
an id, and showed no warning's text. `mysqldump` and migration locks could not run.

## Options

| Option | Result |
|---|---|
| Reserve a connection for any state, as planned | Not built. A connection is on one shard, and `SET @a = 1` does not say which. Every `mysqldump` header and `SET @saved = ...` would also use up one of a few dozen reservations. |
| Copy values to a connection for one statement, and reserve only for what cannot be copied | Chosen. Variables hold on all shards and survive a failover. |
| Reset a reserved connection with `COM_RESET_CONNECTION` | Not built: it also drops the guard's pins and the settings, which are most of a new connection's cost. The connection is closed. |

A statement with state goes through `StatefulRun` in the router and `SessionRun` in the executor, which wraps the ordinary run as an open
transaction. Other statements pay one lookup for each table, which finds views.

Medians in ms for one Connector/J client, in two one-second runs after one of warm-up. Four cores of an overloaded machine ran the client, nodes and six
mysqld, so only large ratios mean anything. MySQL itself took 0.03 to 0.2 ms.

| Statement | Run 1 | Run 2 |
|---|---|---|
| Point select | 0.5 | 1.1 |
| The same, reading a user variable | 1.9 | 2.6 |
| The same, calling a function whose body is checked | 2.8 | 6.8 |
| `BEGIN; INSERT; ROLLBACK`, without and with a generated id | 1.6, 2.3 | 0.9, 1.9 |
| `GET_LOCK` and `RELEASE_LOCK`, which cost a connection | 6.8 | 7.5 |

## Decisions

| Decision | Reason |
|---|---|
| `LAST_INSERT_ID()` is read after each write whose reply has an id or an error, and reset to 0. | The reply also has explicit ids and those of updated rows, and a failed insert keeps its first row's. It costs such a write a round trip. |
| `ROW_COUNT()`, `FOUND_ROWS()` and `CONNECTION_ID()` are replaced in the text, with an alias for MySQL's label. | No unprivileged statement can set them. |
| A read with unexpected warnings runs again, and the next 16 on its connection have `SHOW WARNINGS` before the sentinel. | The sentinel clears the warnings, and asking always would cost every read a statement. |
| `EXECUTE` becomes a text statement with literals. | It is then routed and guarded like any other. |
| Routines and statements under `LOCK TABLES` run unwrapped and unguarded, on a named shard. | `BEGIN` releases table locks, and a procedure can commit. The shard was chosen without any definition, so there is no plan to guard. |
| A routine's body is searched for words, not parsed. | `information_schema` drops the escapes of its strings, so quotes cannot be trusted. |
| A lost reservation closes the client's connection. | Error 9002 tells a client to retry, which it would do without its lock. |

## What failed

The tests run each statement through a router and on an unsharded database, and compare the outcomes.

- **Wrong guess: that NULL stands for an unset variable.** An unset one takes its type from its context, so `IFNULL(@n, 0) + 1` was a `DOUBLE`
  instead of a `BIGINT`, and NULL keeps the collation of the former value. No statement removes a variable, so a read of an unset one is renamed
  to one that is never set. A statement that both reads and first assigns a variable still sees a binary NULL.
- **Wrong guess: that `session_track_state_change` reports exactly the assignments.** It misses `:=`, `INTO` and `GET_LOCK`. It also reports a write
  that only reads a missing variable, which MySQL creates for the binary log, so an audit trigger cost a connection for each write. New connections
  now create the variables that stored programs name. If a trigger or function has an unreported form, they are reset after each write. The list is read
  every 10 s, so a new trigger can pass a value to another session's trigger for that long. Reading it with each pin would miss views, which have none.
- Random sessions found that the statement after a `SAVEPOINT` lost its insert id: the router's own savepoint step had reported first.
- They also found that a prepared statement remembers its arguments' types: after an execution with a number, `code = ?` compared `'EUR'` as 0, and matched
  every row. Sessions share prepared statements, so one whose types change is now prepared again. `EXECUTE` does not imitate that memory, and the random test casts its argument.
- A `CALL` that wrote nothing took 100 ms: it waited for the replicas' next report of a transaction that they already had.
- A tester's procedure hid a shared table behind a temporary one, and `TRUNCATE` then emptied the shared one. After a routine, the router now asks the
  reserved connection about each name before it uses it.
- `mysqldump --routines orders:0` omitted all routines, since it asks for the database `orders:0`. Metadata statements now get the real name.
- A view over sharded tables could be routed by pushing conditions into its definition. The analysis pushes none into derived tables, so it is refused.

## Later corrections

- A write pin now reads its table's triggers, on the connection that checks placed writes. A new trigger invalidates the pin, so its variables are known
  before it first runs. It costs a query for each pin, which was not timed, and nothing for a statement. Programs that no pin covers still rely on the 10 s refresh.
- A routine's assignment to any session variable reserves a connection. Treating each undeclared `SET` target as one was rejected: the body does not list the parameters.
  A test compares the names with MySQL's.
- Reading a variable before its first assignment in one statement is refused. `FROM t, (SELECT @r := 0)` is exempt, since it is common and MySQL resolves the subquery first.
- The list of variables, the literals of `EXECUTE`, the random test's cast and that refusal have since been [replaced](stored-program-state.md).

## Changes of accounts

MySQL gives a connection its global and database privileges at its login, so a pool kept serving an account that was revoked or locked.

| Option | Result |
|---|---|
| Follow account statements in the binary log | Not built. An executor of one shard reads no log, and a change can be unlogged. |
| Log in again periodically | Not built. A handshake for each pool and account, on the event loop. |
| **Poll `SHOW GRANTS` and `SHOW CREATE USER` on a pooled connection** | Chosen: two statements every 2 s for each pool and account. Both show the current state. |

A new connection counts only if that state is the same before and after its login. So an account's first connection to a server logs in twice.
