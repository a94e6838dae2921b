issue: 'With `lower_case_table_names=1`, `schema diff --file` reports false drift for a table name with capitals.'
failure: 'expected 0, actual 1: Customer shards 0: absent'
