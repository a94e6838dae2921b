issue: 'On MySQL, an event''s `source.ts_ms` is when Schemalog saved the transaction, not when MySQL committed it.'
failure: 'of the commit: expected True, actual False \(\+'
