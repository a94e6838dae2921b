# Old column names and recorded uses on MySQL

## Problem

On stand-ins a router resolves every name itself, so `--keep-old-names` and `--require-unused-for` are part of planning. On MySQL it forwards text,
MySQL knows one name for a column, and the history comes from the binary log.

## Where an alias lives

| Option | Result |
|---|---|
| A generated column with the old name | Not built. It cannot be written, and changes `SELECT *` and every stream. |
| A record in the shard's log, beside the binary log | Not built. It has no order relative to direct DDL on the same table. |
| A comment on the rollout's `ALTER TABLE` | Chosen. Every reader of the binary log gets it in order, also after a failover and through an online copy. An `ALTER` without clauses adds or removes an alias. |

Only a rollout's own attempt is trusted with such a comment.

## Rewriting

A statement is first rewritten to the old names, under which it is routed and merged, and then to the names that each shard stores. The planners so
see equal shards during the whole rollout. One walk over the syntax resolves names for both the rewrite and the recorded uses. Where it cannot prove
which table has a name, the rewrite refuses (1235), and the uses count it for every candidate. A cached statement shape keeps its list of uses.

A router that has not yet seen an alias would forward the old name, so a rollout lets the routers catch up before it renames.

Medians in ms of two runs of 300 with one client, at a load of about 100 on 32 cores. The runs with an alias came later, on a warmer JVM,
so they show only that the rewrite is no large factor:

| `SELECT` | No alias | By the old name |
|---|---|---|
| One row | 1.1, 0.8 | 1.4, 1.1 |
| With a list of 1,000 keys | 13.5, 14.6 | 9.3, 8.3 |

## What failed

A definition that MySQL shows has no column identities, so a statement with aliases on a named shard got 9001. It now requires a version of the history.

**Wrong guess: that a name which a table lacks gives an error.** MySQL looks further, in the enclosing query and in the select list. A differential test found these, all now refused:

- A temporary copy got the stored name, so `DELETE FROM other WHERE customer IN (SELECT customer FROM copy)` deleted every row. Giving the copy the old name would do the same to new code.
- `HAVING` prefers a grouping key to a label, so rewriting the key changed what an untouched `HAVING` meant.
- The columns of a row alias, as in `VALUES (...) AS n (a, buyer)`, were missing from the syntax tree.
