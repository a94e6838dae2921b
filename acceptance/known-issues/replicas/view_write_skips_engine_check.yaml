issue: 'On MySQL, a write through a view or under `LOCK TABLES` can change a table that is not InnoDB, which a rollback does not undo.'
failure: 'expected error 1235, actual success'
