issue: 'While all servers are cut off from a MySQL replica, a running snapshot can block its replicated DDL for up to an hour.'
failure: 'actual: executed within \d+ s: False'
racy: true
