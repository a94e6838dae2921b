issue: 'A paused router''s transactions keep their locks for 60 s.'
failure: 'and the errors \[1213'
racy: true
