issue: '`cluster up --set` writes the settings although a port is busy.'
failure: 'new lines: \[''  log_retention: 1m''\]'
