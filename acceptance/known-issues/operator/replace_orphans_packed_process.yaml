issue: '`cluster down` misses a packed process whose servers have all moved.'
failure: 'still running: \{\d'
