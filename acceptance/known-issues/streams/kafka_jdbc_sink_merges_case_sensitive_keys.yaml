issue: 'Debezium''s JDBC sink merges rows whose case-sensitive keys differ only in case.'
failure: 'actual: 2 rows'
