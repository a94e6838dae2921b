issue: 'Many readers with distinct filters can exhaust a server''s heap; queued large rollouts, or large rows at warm-up, a router''s.'
failure: 'OutOfMemoryError in \[''shard0'
racy: true
