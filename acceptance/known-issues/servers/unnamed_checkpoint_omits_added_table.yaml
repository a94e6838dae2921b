issue: "A checkpoint that an unnamed reader of 0.4.1 or earlier wrote does not list its tables, so its first resume accepts a wider `--tables`, and omits the added tables' earlier rows."
failure: 'actual: exit status 0, rows of \[.invoice.\]'
