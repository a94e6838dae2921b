issue: 'If a trigger or routine is both created and dropped during one `CALL` that runs it, the session lacks a new user variable that it assigns with `:=` or `INTO`.'
failure: 'expected 4, actual None'
