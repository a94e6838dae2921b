issue: 'Hundreds of changes to wide or `ENUM`-heavy definitions can exhaust a server''s or router''s heap.'
failure: 'with OutOfMemoryError \[''shard0'
racy: true
