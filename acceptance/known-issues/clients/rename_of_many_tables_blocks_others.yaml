issue: 'One `RENAME TABLE` of thousands of tables blocks a shard''s other tables for 1 to 2 s, and can cause an election. Separate statements do not.'
failure: 'FAIL (longest statement on the unchanged table|errors on the unchanged table|elections)'
racy: true
