issue: 'After `SET SESSION TRANSACTION READ ONLY` inside a transaction, the DDL statement that ends the transaction runs, where MySQL gives error 1792.'
failure: 'actual: +\(None, \[\]\)'
