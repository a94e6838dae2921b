issue: 'A revert on MySQL can fail after it has changed some shards.'
failure: 'actual \[''TEXT'', ''MEDIUMTEXT''\]'
