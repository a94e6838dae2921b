issue: 'If a MySQL table with a date column stays locked for 45 s after `OPTIMIZE TABLE`, the shard waits that long and then refuses the table''s readers.'
failure: 'actual 1: .*a possible table copy'
