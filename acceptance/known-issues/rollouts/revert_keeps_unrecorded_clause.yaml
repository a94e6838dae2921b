issue: 'A revert does not undo a statement that changed only a clause that the history omits, such as `COLUMN_FORMAT`.'
failure: 'actual: .*COLUMN_FORMAT FIXED'
