issue: 'A transfer that outlasts a fixed timeout or its source''s checkpoint restarts for ever, to a replica, a reader or a backup.'
failure: 'actual: +recovering after'
racy: true
