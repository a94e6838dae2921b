issue: 'A MySQL fork is followed if all servers have purged the last saved transaction and the primary has not restarted.'
failure: 'actual: the state following, and the streamed ids \[1, 200\]'
