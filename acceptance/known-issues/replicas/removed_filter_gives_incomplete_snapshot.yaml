issue: 'After a replication filter is removed without a rebuild, snapshots from that MySQL replica silently lack the filtered rows.'
failure: 'actual: exit status 0, the ids \[1\];'
