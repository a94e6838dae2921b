issue: '`/api/status` repeats a row''s value from a rollout''s error.'
failure: 'alice.private@example.com'
