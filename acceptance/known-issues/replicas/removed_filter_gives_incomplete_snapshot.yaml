issue: 'Snapshots from a MySQL replica silently lack rows that it filtered before the cluster first started, or skipped within a transaction.'
failure: 'actual: exit status 0, the ids \[1\];'
