issue: 'A snapshot computes virtual columns in UTC, whatever the server''s time zone.'
failure: '--from snapshot: \[''2020-01-01''\]'
