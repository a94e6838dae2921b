issue: 'An `UPDATE` reports no changed rows to `mysql2`, and result columns lack their table''s alias.'
failure: 'FAIL changedRows'
