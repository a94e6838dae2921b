issue: 'On MySQL, the revert of a `CHANGE` is refused if a later statement gave the column a clause such as `COLUMN_FORMAT`.'
failure: 'cannot restore the clauses of column m'
