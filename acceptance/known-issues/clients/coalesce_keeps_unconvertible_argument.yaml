issue: 'Some invalid arguments of a prepared `COALESCE`, such as "7" beside a date or "2009.5" beside a `YEAR`, match other rows or get other errors than in MySQL.'
failure: 'actual: +0 0'
