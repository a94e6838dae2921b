# What a rollout refuses

## A revert that would discard values

"Unwritten" cannot mean "stored in an older row format": checkpoints and updates of other columns rewrite rows. It means that every row has the value that
existing rows got when the column was added. So a column with `DEFAULT CURRENT_TIMESTAMP` counts as written once a row is inserted.

The check is part of the existing validation scan, which also sees the writes behind it, so it is atomic with the drop. That left one gap: a drop lets open
transactions continue, so one that had set the column would commit without its value. Refusing the revert for it would still miss a statement between
logging and applying. Such a transaction is rolled back when the change is applied, and others continue.

A 0.3.0 server ignores the stricter meaning of `requiresExactValues`, so a request with that flag is not sent to one.

## Silent changes

A changed default, `ON UPDATE` and a lost unique key are breaking. A new unique key also changes what an upsert does. It stays `incompatible`, as 0.3.0
documents, because a plain `INSERT` that it affects fails with an error.

## `done`

A shard's history proves that it saved the change, not that it still has it. Before `done`, a paced or resumed rollout asks each shard whether one of its
tables has a later version, and only then compares the parts that it changed. Applying the statement again was rejected: a swap would undo itself.

## Files of migration tools

The tools find their directives line by line, ignoring quotes, and so does `ToolDirectives`. A directive inside a string then leaves it unterminated, which
is an error. A bare `-- Rollback` is a directive to some tools and a heading to people, so between statements it is refused unless an `-- Up` precedes it.

## Recorded uses

A router saves them once a minute and when it stops. After a crash up to a minute is missing, and `--require-unused-for` cannot claim anything about it. The
alternative, a synced write before each first use, would put the disk on the query path. So a crash keeps the uses but restarts the period that counts as complete.
