issue: 'If a MySQL server swaps two columns or tables of equal definitions under `sql_log_bin=0`, routers take the names for the former ones. For about a second, so do replica reads on a replica that has skipped such a swap.'
failure: 'expected 1, actual 2'
