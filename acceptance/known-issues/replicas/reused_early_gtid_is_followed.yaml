issue: 'A MySQL fork is followed if a restored server reuses an early GTID of its own, replicates its later ones, and is promoted.'
failure: 'actual: the state following, and the streamed ids \[1, 2, 3, 200\]'
