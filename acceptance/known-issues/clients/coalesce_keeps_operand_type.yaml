issue: '`COALESCE` of mixed types differs from MySQL in conditions and assignments.'
failure: 'actual: +\[\(''a'',\)\]'
