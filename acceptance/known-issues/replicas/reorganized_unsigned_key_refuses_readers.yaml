issue: 'While no leader follows MySQL, `REORGANIZE PARTITION` up to a number refuses the readers of a table with an unsigned key, even if it keeps all rows.'
failure: 'REORGANIZE PARTITION of a range that may be unsigned'
