issue: 'After an upgrade, explicit values below a table''s `AUTO_INCREMENT` option can get 1235 until it is set again.'
failure: 'actual: +\[1235'
