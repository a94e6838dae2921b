# State that stored programs leave on a shared connection

## Problem

A trigger, a view's function or a routine can assign variables and write to any table, although the statement's text shows neither. A list of the
programs' variables was read every 10 s. So a new function could pass a value to another session, a trigger's values were lost, and a write through a view
could reach MyISAM.

## Options

| Option | Result |
|---|---|
| Reserve a connection for every session that runs a program | Not built. One audit trigger would use up the reservations. |
| Read the list more often | Not built. It only shortens the leak. |
| Before each such statement, read the programs that it can reach; afterwards copy their variables to the session | Chosen. Concurrent statements share one read. A trigger that uses only its row needs none. |

The same read finds tables of other engines. Times of one query on 500 tables with 200 triggers, on an overloaded machine:

| Form of the query on `information_schema` | ms |
|---|---|
| `WHERE name IN (...)`, which scans | 2.3 to 3.3 |
| A join with the list of names, which uses the dictionary's indexes | 0.56 to 0.74 |

Medians in ms of an `UPDATE` of one row on a named shard, in two runs of 300 with one client, at a load of about 100 on 32 cores:

| Table | Run 1 | Run 2 |
|---|---|---|
| Plain | 2.7 | 3.2 |
| Through a view | 6.5 | 6.6 |
| With a trigger that assigns a user variable | 13.2 | 7.2 |

## What failed

- **Wrong guess: that a program creates an unset variable as NULL.** `SET @n = IFNULL(@n, 0) + 1` is an integer if `@n` is unset, and a `DOUBLE` after `SET @n = NULL`.
  No statement removes a variable from a connection. A client's statement gets a new name for it; a program's text cannot be changed, so that form is refused.
- `session_track_system_variables = '*'` reports `statement_id` in every reply, so it is on only around such a statement.
- One sentinel over tables of two engines fails with 1785, so the refusal comes before it.
- **Wrong guess: that `EXECUTE` can be imitated with literals.** MySQL derives each parameter's type from the statement, and remembers earlier arguments.
  MySQL now binds the variables itself. The memory cannot be replayed on a shared connection, so a change of type after a number is refused.
- `information_schema` drops the escapes of a trigger's strings, so `'it''s'` hid the text up to the next quote from the check of placed writes.
  A body with a quote is read again with `SHOW CREATE TRIGGER`.

## Programs that change

The race between the read and the statement was known. Reproducing it found a window of 10 s instead of milliseconds: on a named shard, nothing checked the router's
cached analysis of a routine. A function that had been replaced by one that inserts ran as a read, and its row was rolled back. So was the row of any view's function.

| Option | Result |
|---|---|
| Lock the programs before the read | Not built. MySQL holds no lock on a called procedure, and only a write takes the locks of its triggers' tables. |
| Count DDL with `SHOW GLOBAL STATUS` | Not built. It counts all databases, so each online copy's triggers would fail unrelated calls. |
| Compare digests of the bodies after the statement | Not built. Each deployment of a procedure would give its running calls 9005. |
| **Compare what the programs may do, before and after the statement** | Chosen. It costs a second read. In a transaction the statement still has its metadata locks, so that read shows what ran. |

A request carries the router's analysis. The executor refuses one that the current bodies exceed, and the router repeats it with a new one. That is also how it learns that a view writes.

A procedure that commits releases its locks. So one case remains: a program that is both created and removed during one call, and assigns a variable that the session never had.
Both reads then give equal rows, MySQL does not report `:=`, and no statement lists a connection's variables without the performance schema.
Keeping the connection of every call would close it, and use up the reservations.

A text that a procedure computes for `PREPARE` counts as naming every table of the server.
