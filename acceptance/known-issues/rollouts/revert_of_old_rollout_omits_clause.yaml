issue: 'The revert of a rollout of 0.4.0 omits a dropped table''s partitions and options, and a dropped clause such as `USING BTREE` that is older than the history.'
failure: 'actual \[KEY `by_code` \(`code`\)\]'
