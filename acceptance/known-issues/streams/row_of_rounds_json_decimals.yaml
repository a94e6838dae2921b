issue: '`Row.of` rounds decimals in JSON values.'
failure: 'actual: .*1234567890\.1234567\}'
