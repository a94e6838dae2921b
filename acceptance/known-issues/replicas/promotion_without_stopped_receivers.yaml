issue: 'If failover tooling promotes a MySQL server while `confirmations` listed replicas still receive from the former, writable primary, routers stay on that primary. `status` and bounded streams report it, unless the promoted server was never discovered.'
failure: 'expected 1 row, actual 0'
