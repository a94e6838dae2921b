issue: 'On MySQL, `status` shows no problem for a replica that serves no reads because it has run DDL of its own, such as a swap of columns.'
failure: 'expected a problem for the excluded replica, actual None'
