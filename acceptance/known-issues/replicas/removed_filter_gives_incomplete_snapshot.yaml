issue: 'Snapshots from a MySQL replica silently lack rows that it filtered or misapplied unobserved, if those transactions are purged before Schemalog compares them, or precede its first start by over a million.'
failure: 'actual: exit status 0, the ids \[1\];'
