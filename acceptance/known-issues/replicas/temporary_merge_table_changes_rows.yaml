issue: 'Readers miss writes to a MyISAM table through a temporary `MERGE` table, of which MySQL logs nothing.'
failure: 'page 2; expected exit status 1, actual 0'
