issue: 'After an upgrade, a revert writes into MySQL the expressions that 0.4.0 misread under `HIGH_NOT_PRECEDENCE` or `REAL_AS_FLOAT`.'
failure: 'HIGH_NOT_PRECEDENCE: expected 0, actual 1|REAL_AS_FLOAT: expected 16777216\.0, actual 16777217'
