issue: 'Some invalid arguments of a prepared `COALESCE`, such as the number 7 beside a date or "2009.5" beside a `YEAR`, match other rows or get other errors than in MySQL. A valid date gets 1235 if the result is compared with a string column.'
failure: 'actual: +0 0 1235'
