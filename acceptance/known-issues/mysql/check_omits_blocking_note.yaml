issue: 'For a partitioned table, `schema check` can omit its note that MySQL blocks writes.'
failure: 'blocking note expected True, actual False; exit status 0'
