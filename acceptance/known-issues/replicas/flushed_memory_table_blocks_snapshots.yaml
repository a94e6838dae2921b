issue: 'After `FLUSH TABLES`, snapshots of a `MEMORY` table wait for its next use if both replicas have restarted, and purged the binary log since.'
failure: 'actual: exit status None, .* both replicas refuse the MEMORY table: True'
