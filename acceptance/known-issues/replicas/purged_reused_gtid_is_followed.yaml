issue: 'A restored MySQL server that reused an early GTID is followed after its promotion, if it purged that transaction before any comparison and no later one reveals the restore.'
failure: 'expected stopped, actual following'
