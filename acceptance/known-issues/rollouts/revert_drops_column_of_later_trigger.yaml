issue: 'On MySQL, a revert drops a column that a later trigger or view uses, unless the account has `TRIGGER` and `SHOW VIEW`.'
failure: 'actual: \[(1054|1356)'
