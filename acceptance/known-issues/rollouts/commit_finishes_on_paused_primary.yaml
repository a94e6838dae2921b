issue: 'A MySQL primary that is paused inside the commit of a rollout''s statement, replaced and then continued has that statement as an errant GTID.'
failure: 'expected none, actual [0-9a-f]{8}-'
racy: true
