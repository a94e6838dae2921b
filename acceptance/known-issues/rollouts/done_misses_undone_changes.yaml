issue: 'A MySQL rollout is `done` although other DDL undid its partitioning, its `AUTO_INCREMENT` value, a column between two statements, or anything not yet replicated.'
failure: 'expected not done, actual done'
