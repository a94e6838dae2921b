issue: 'Error 9001 never clears for a dropped and pruned column, or after some renames on single shards.'
failure: 'expected: 1054\s+actual: +9001'
