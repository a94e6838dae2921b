issue: 'A write with an invalid date in `BETWEEN` or `IN` changes no row if the column is NULL, where MySQL gives error 1292.'
failure: 'actual: +\[0, 0\]'
