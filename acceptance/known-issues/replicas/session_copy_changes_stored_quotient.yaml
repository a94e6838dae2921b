issue: 'Readers miss that a session''s `old_alter_table=ON` has recomputed a stored generated value that was written with other settings than the server''s.'
failure: 'value changed: True; expected exit status 1, actual 0'
