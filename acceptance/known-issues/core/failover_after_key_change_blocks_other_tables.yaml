issue: 'A failover just after a primary-key change and a second `ALTER` blocks other tables for seconds.'
failure: 'actual: +\S.* after \d+\.\d+ s'
racy: true
