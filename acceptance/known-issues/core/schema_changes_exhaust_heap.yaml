issue: 'Hundreds of changes to wide or `ENUM`-heavy definitions can exhaust a server''s or router''s heap.'
failure: 'java.lang.OutOfMemoryError'
racy: true
