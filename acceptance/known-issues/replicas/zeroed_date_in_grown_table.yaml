issue: 'Readers silently miss a date that a table copy zeroes, if the table grows by millions of rows while Schemalog lags.'
failure: 'actual: exit status None, and the date 2021-02-31'
racy: true
