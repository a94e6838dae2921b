issue: 'Debezium''s JDBC sink reverses the bytes of `BIT` values, and rounds those of a widened `DECIMAL`.'
failure: 'actual: \[\(b''\\x01\\x00'',\)\]'
