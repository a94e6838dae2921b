issue: '`--repair` can need a dump as `--file` to add a generated column whose expression MySQL rewrites, such as `NOT LIKE`.'
failure: 'definition of column g'
racy: true
