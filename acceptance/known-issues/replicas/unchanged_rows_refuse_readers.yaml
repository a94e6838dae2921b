issue: 'Readers are needlessly refused by a plain `ADD COLUMN` on a table with a stored quotient, and those of a MyISAM table by a trigger''s write or a `TRUNCATE` in another database.'
failure: 'exit statuses: expected \[0, 0, 0\], actual .*1'
