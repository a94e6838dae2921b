issue: 'With `--exec`, "has passed" can precede the confirmations, and a command that fails after SIGTERM gives status 0.'
failure: 'actual: exit status 0'
