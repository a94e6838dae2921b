issue: 'While a `BINARY` or `CHAR` sharding column is widened, valid inserts get 9006.'
failure: 'OperationalError\(9006, .A row with id'
