issue: 'After `FLUSH TABLES`, snapshots of a `MEMORY` table wait if both replicas have ever restarted.'
failure: 'actual: exit status None, .* may have emptied the MEMORY table'
racy: true
