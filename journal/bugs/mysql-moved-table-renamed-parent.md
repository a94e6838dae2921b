# A moved table stopped the shard if its parent was renamed

Found by an independent tester (a model). The leader lagged. The new test also showed a wrong parent column after `CHANGE`.

**Cause.** The definition comes from the server, which shows a foreign key with current names.

**Fix.** `EarlierParents` undoes the later renames in the binary log.

**Left.** A later `MODIFY` or `DROP` cannot be undone: neither the binary log nor the server has the former definition, and the account cannot read the
source of a `LIKE`. See `mysql-unknown-definition.md`.

**Test.** `LaggingDdlTest.movedTableHasTheParentOfItsPosition`. **Cost.** A second `SHOW CREATE TABLE` for such a table.
