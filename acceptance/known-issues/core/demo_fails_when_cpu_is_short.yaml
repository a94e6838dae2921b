issue: 'With only about one core of CPU time, `schemalog demo` can report requests that took over 2 s. Large statements can then also cause an election or delay other tables.'
failure: 'BLOCKED_QUERY'
racy: true
