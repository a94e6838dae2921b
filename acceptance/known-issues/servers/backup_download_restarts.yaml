issue: 'A transfer that outlasts a fixed timeout or its source''s checkpoint restarts for ever, to a replica, a reader or a backup.'
failure: 'changed during each of 20 downloads'
racy: true
