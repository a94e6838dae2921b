# Differences from MySQL in sessions and drivers

The differential tests compare single statements. These checks covered session state, driver options and shards that differ,
against MySQL 8.4.

## `LAST_INSERT_ID()`

A reply's insert id may be an explicit key, but `LAST_INSERT_ID()` follows only generated ones. The router used one value for both.

| Option | Outcome |
|---|---|
| A flag from the server | A retried write is answered from the log, so it changes the response, the log record and the checkpoint. Not built. |
| **The router derives it from the statement** | Kept. The one ambiguous case is a multi-row upsert that requests keys and inserts none of them. The server now reports 0 there, where MySQL reports the last row's key. |

A multi-row insert on several shards still reports no keys. A reply holds one id, drivers add a constant stride to it, and keys
that hash to one shard have none; see [prepared-statements.md](prepared-statements.md).

## Drivers

`setObject` with the `Long` -6 stores 18446744073709551610 in a `BIGINT UNSIGNED` on MySQL too. Connector/J 26.10.0 sends it like
that `BigInteger`, so a server could refuse it only by refusing both. `PreparedStatementTest` compares the two servers.

MariaDB Connector/J 3.5.6 ran `UPDATE ctr SET n = n + 1` while the shard's servers were paused for longer than `query_timeout`.

| URL | Autocommit | `COMMIT` of a transaction |
|---|---|---|
| Plain, `transactionReplay=true` | 08007; applied once | 08007; once |
| `sequential:` | 25S03, "transaction was lost"; once | 25S03; once |
| `sequential:`, `transactionReplay=true` | **Success; applied twice** | 25S03; once |

The driver takes all of class 08 for a lost connection, and assumes an open transaction after any error. The SQLSTATE is part of
our interface and the handshake does not show the options, so 0.2.0 only documented this. Since 0.3.0 the SQLSTATE is `HY000`, and
`WriteReplayTest` sees error 9005 through seven kinds of URL.

## Faults found by about 200 hand-written statements on three shards

| Statement | Was | Now |
|---|---|---|
| `DELETE` or `UPDATE ... LIMIT 1` in `transaction_mode: multi` | One row on every shard | 9006 |
| Misspelled DDL, or `CREATE TEMPORARY TABLE`, in a transaction | Failed, but committed the transaction | The transaction stays open |
| `ROW_COUNT()` after an error, `COMMIT`, `SET` or DDL | An earlier statement's count | As MySQL |
| `ORDER BY (1)`, `ORDER BY (alias)`, or an alias of two columns | Another order | As MySQL |
| `LIMIT` above `sql_select_limit` | Capped | As MySQL |
| `SET TRANSACTION READ ONLY`, `COMMIT`, a write | Refused | As MySQL |

Left alone: `DISTINCT` over `-0` and `0`; an alias inside a sort expression; an alias that collides with a column of `*`, which
MySQL refuses; and `time_column = ''`, which we read as midnight.

## Other checks

- 3,160 random reads during 79 changes that had reached one or two of three shards. Each answer had to be MySQL's for the old or
  the new structure, or a refusal; 42 were neither. The first of each kind of change was examined: MySQL prints `BIT` as decimal
  digits under `DISTINCT`, and swapped names are merged by name ([former-column-names.md](former-column-names.md)). After the fix, 8,266 reads
  during 222 new changes had no difference, leaving out `DISTINCT` with `BIT` and named columns during a swap.
- About 3,100 inserts and lookups on 20 types of sharding key. No row was misrouted. Nine differed: `''` as a `TIME`, a constant
  that the key's type cannot hold exactly, and a time-zone offset inside `IN`.
- Statements and rows of 16 MiB, give or take a few bytes, and rows of 32 MiB agree with MySQL. A packet of exactly
  `max_allowed_packet` is accepted here and refused there.
- The two seeds of [ddl-resolution.md](ddl-resolution.md) stay different. MySQL reads the `FLOAT` 7.126 as 2007-12-06, and cuts
  the index on a former `SET` to one character. Copying either would be worse.
- 53 variants of a migration file and of `cluster.yaml`, as editors and copying produce them. None was misread; ten were rejected.
