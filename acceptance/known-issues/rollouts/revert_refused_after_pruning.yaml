issue: 'A revert on MySQL is refused once a later `TRUNCATE` is pruned.'
failure: 'a later change that has been pruned'
