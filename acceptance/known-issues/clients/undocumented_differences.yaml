issue: '`time = ''''`, an ambiguous `ORDER BY` alias, a time-zone offset in `IN`, and the index prefix after `SET` to `VARCHAR` differ from MySQL.'
failure: 'FAIL SELECT id FROM slot WHERE opens = '''''
