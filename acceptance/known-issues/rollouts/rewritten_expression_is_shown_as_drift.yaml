issue: 'An expression that MySQL rewrites, such as `NOT LIKE` or `CASE`, shows as drift between a table that preceded the cluster and an equal one that was followed or replayed.'
failure: '\+ CONSTRAINT `item_chk_1`'
