# Predicting MySQL's algorithm for ALTER TABLE

The check must say when MySQL would copy a table, also offline in `schema check`.

| Option | Why not |
|---|---|
| Try the statement on an empty copy of the table | Needs a server, and DDL privileges during a check. |
| The manual's table of operations | It lists single operations. Combinations cost more than their parts. |
| **Rules for operations and for their combinations, tested against a server** | Chosen. |

It is a module of its own, `innodb`, because routers run the check and must not depend on the `binlog` backend.

`AlterCostTest` tries `ALGORITHM=INSTANT`, then `INPLACE` with and without `LOCK=NONE`, and detects a rebuild by the tablespace's id.

| Version | Mispredicted |
|---|---|
| Written from the manual and from memory | 84 of 1,304 |
| With virtual columns, spatial indexes and MyISAM | 25 of 3,188 |
| With the rest below | 2 of 2,649, both MyISAM |
| With those fixed, on new seeds | 7 of 3,170, of which 4 were too low |
| With those fixed, on new seeds | 1 of 2,134, too high, then fixed |

What the first version had wrong:

- A functional index is a hidden virtual column. Adding one blocks writes. In a table that has one, adding a column copies the table
  unless the whole statement is instant.
- Any rebuild blocks writes if the table has a `SPATIAL` index.
- `ADD ... DATE NOT NULL` without a default is never instant.
- Adding a virtual column before an `AUTO_INCREMENT` column copies the table.
- A new character set for an `ENUM`, and new digits for a `FLOAT`, are instant.

A definition lacks partitioning, the row format and the count of instant changes, so the prediction can be too low for those tables.
