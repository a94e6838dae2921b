issue: 'After some renames on single shards, error 9001 does not clear although the shards are equal.'
failure: 'column ''width'' is named ''height'' on other shards'
