issue: '`stream --ack-on-write` skips the events that a consumer had not stored when it exited; `--exec` does not.'
failure: 'actual: +[23] of 10 rows'
