issue: '`date_column >= COALESCE(''2020-01-02 10:30:00'', date_column)` compares the time of day, which MySQL ignores.'
failure: 'actual: +0\b'
