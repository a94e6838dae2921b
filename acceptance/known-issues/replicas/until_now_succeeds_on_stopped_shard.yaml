issue: '`stream --until now` exits with 0 and no warning when it reaches the end of a stopped MySQL shard; only the next run waits and logs the cause.'
failure: 'actual: 0 events, exit status 0'
