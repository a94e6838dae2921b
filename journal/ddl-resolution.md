# Resolving DDL

## Problem

A log entry holds the resolved definition, so the router must compute exactly what MySQL would make of a statement. Creating 5,000 tables on 256 shards resolves 1.28 million times.

## Clause order

Applying clauses one after another is the obvious model and is wrong: it cannot swap two column names, and it accepts `ADD c INT, MODIFY c BIGINT`, which MySQL refuses. The resolver walks the old columns once, lets each take the first clause that names it, and only then applies `ADD`, `FIRST` and `AFTER` in written order. Old indexes are restated against the new columns and checked together with the added ones. `CREATE TABLE` is the same code applied to an empty table.

`RENAME TABLE` runs on a small map of the names that it touches, and only the net effect per name becomes a change. A swap therefore never mentions its temporary name, and a failing step needs no undo.

## Cost

Thread CPU time for 5,000 statements on 15-column tables, 256 resolutions each; three rounds in one JVM on a shared machine.

| Option | `CREATE TABLE` | `ALTER TABLE ... ADD` |
|---|---|---|
| Parse and build for every shard | 50, 63, 64 µs each: about 80 s in all (extrapolated from 20,000) | 22, 24, 24 µs each: about 30 s |
| One resolver per statement, remembering its last definition (chosen) | 0.59, 0.61, 0.63 s in all | 0.84, 0.53, 0.71 s in all |

Shards nearly always hold equal definitions, so one remembered result is enough and there is no cache to size. Its key includes the column-id counter: a shard that once added and dropped a column has the same definition but must give the next column another id.

## What comparing with MySQL 8.4.2 found

The first resolver was written from the manual and from memory. It reproduced all three real schemas at once, which proved little: about 4 seeds in 10 of the random test (60 statements each) then failed, on these rules or on a revert.

| Expected | MySQL |
|---|---|
| `DROP a, ADD a ...` removes `a` from its indexes, or keeps it whole | Keeps it, with the old key length as a prefix. `INT` to `DECIMAL` is error 1089; `BIGINT` to `TEXT` gives `a(8)`. |
| A prefix on an `INT` is an error | `id(4)` is accepted, because 4 is its size. |
| Only `NULL` conflicts with a primary key | `DEFAULT NULL` does too. |
| `CONVERT TO utf8mb4, MODIFY c TEXT` gives `TEXT` | It sizes `c` by its old capacity: `MEDIUMTEXT` from a `utf8mb3` `TEXT`, `TINYTEXT` from an `INT`. |
| A default can be a label's number, as in `INSERT` | It must spell a label. |
| `SHOW COLUMNS` says `UNI` if any single-column unique key exists | The first index that starts with the column decides. |
| Unique keys sort by final nullability | By nullability before a later `ADD PRIMARY KEY` in the same statement. |
| `TEXT(0)` is `TEXT` | It is `TINYTEXT`. |

The test also reverts every accepted statement. That found two bugs in reverts: no column definition can say "nullable, without a default", so a second statement is needed; and a re-added column took over the indexes of a column that had been renamed to its name.

Not copied, because MySQL invents a value: NULL to `TIMESTAMP NOT NULL` (the current time), an added `TIMESTAMP NOT NULL` (a zero date) and 0 to `ENUM` (the error value). When a statement has several faults, MySQL may report a different one first; the test counts those cases and requires only that both refuse.

### Long runs

Seeds that no earlier run had used, on the final rules. A seed is 60 DDL statements; on the cluster each is followed by a write to every table.

| Run | Seeds | Both accepted | Both refused (with another number) | Refused as documented | Seeds that differed |
|---|---|---|---|---|---|
| Resolver | 500 | 16,972 | 12,882 (329) | 138 | 1 |
| Cluster of one shard, with rows | 100 | 2,986 | 2,958 (120) | 53 | 1 |

Both differences are left as they are, so these two seeds fail:

- Resolver seed 32081 changes an indexed `latin1` `SET` to `VARCHAR(30)`. MySQL shrinks the index to `a(1)`; we keep the whole column.
- Cluster seed 2050 converts the `FLOAT` 7.126 to `TIMESTAMP`. MySQL accepts it; we refuse it as not a date.

An earlier run of 120 cluster seeds showed that MySQL truncates a `BLOB` that it converts to a number or to `BIT`, which we refuse. In its seed 1067 **MySQL returned wrong rows**: after a chain of ALTERs that ends with a swap of two column names and an `ADD ... FIRST`, `19.99` read as `0` and `x` as `c`. The `mysql` client alone reproduces it on 8.4.2, and with `old_alter_table=ON` MySQL returns the same rows as we do. The first guess, a fault in our conversion of stored rows, was wrong.

## Migration files

Skipping whatever is not table DDL hid two silent losses: a misspelled `CRAETE TABLE`, and DDL after a `SET` or `INSERT` whose semicolon is missing. Both are errors now. Invalid UTF-8 is an error only inside table DDL, because dumps hold binary row data.

Replay does not record foreign keys and checks. Histories that people replay have already run on MySQL, so a false refusal costs more than a missed one. Only a foreign key's implicit index is modelled, since later migrations drop it by name.
