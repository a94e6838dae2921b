issue: '`date_column >= COALESCE(''2020-01-02 10:30:00'', date_column)` compares the time of day, which MySQL ignores. Likewise, a prepared `datetime_column = COALESCE(?, 20200102103000)` compares a millisecond that MySQL ignores.'
failure: 'actual: +0 0\b'
