issue: '`COALESCE(float_column, 0)`, and `CONCAT` of the `SUM` of a `FLOAT(M,D)`, give other digits than MySQL.'
failure: 'FAIL SELECT COALESCE'
