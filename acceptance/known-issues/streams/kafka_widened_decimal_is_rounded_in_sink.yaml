issue: 'Debezium''s JDBC sink reverses the bytes of `BIT` values, and rounds those of a widened `DECIMAL`.'
failure: '\(3, Decimal\(''1\.23''\)\)'
