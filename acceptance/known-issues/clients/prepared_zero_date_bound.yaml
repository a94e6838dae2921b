issue: 'In a prepared `? BETWEEN ? AND date_column`, an empty string as the bound matches rows that MySQL omits, and in a write the zero date gets 1292.'
failure: '(?s)actual: +error 1292.*actual: +1 rows'
