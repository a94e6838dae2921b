issue: 'With only about one core of CPU time, `schemalog demo` can report requests that took over 2 s.'
failure: 'BLOCKED_QUERY'
racy: true
