issue: 'Queued large rollouts can exhaust a router''s heap.'
failure: 'actual \[''router'
racy: true
