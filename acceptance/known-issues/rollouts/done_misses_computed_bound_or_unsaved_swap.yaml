issue: 'A MySQL rollout is `done` although other DDL undid a partition bound such as `10 * 100`, or, before any replica has that DDL, a swap of two equal tables.'
failure: 'actual \[''done'', ''done''\]'
