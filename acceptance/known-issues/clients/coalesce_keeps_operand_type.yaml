issue: '`COALESCE` of mixed types differs from MySQL in conditions.'
failure: 'FAIL SELECT id FROM offer WHERE COALESCE'
