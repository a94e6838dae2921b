issue: 'A revert loses the `WITH PARSER` of a `FULLTEXT` index that 0.4.0 recorded.'
failure: 'expected \[\(1,\)\], actual \[\]'
