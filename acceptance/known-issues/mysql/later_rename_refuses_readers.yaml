issue: 'A rename just after `OPTIMIZE TABLE` or a non-strict `ALTER` needlessly refuses the table''s readers.'
failure: 'is refused: a possible table copy'
racy: true
