issue: 'Three compatible changes fail statements: a wider sharding `DATETIME`, a `BLOB` for latin1 clients, and `INT` to `DECIMAL` under `CONCAT`.'
failure: 'On a latin1 connection'
