issue: '`STOP REPLICA` on a MySQL primary gets error 3857 while it executes a revert, or a rollout''s `MODIFY` or similar statement.'
failure: 'expected \[\], actual \[3857\]'
racy: true
