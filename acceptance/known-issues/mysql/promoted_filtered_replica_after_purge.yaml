issue: 'A MySQL replica that is known to have filtered a saved row is followed after its promotion, if it has purged that transaction.'
failure: 'expected stopped, actual following'
