issue: 'A revert of a table with a zero date is sometimes refused for a table copy that MySQL would not make.'
failure: 'cannot copy the zero or invalid dates'
