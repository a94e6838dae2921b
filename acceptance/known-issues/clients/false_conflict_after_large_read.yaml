issue: 'A transaction gets a false 1213 after reading 4,096 rows, and a false 9006 after `id = NULL`.'
failure: 'the last outcome is \(1213'
