issue: '`--file --repair` can rename another column to one that the shard lacks, if the file has used one name for both.'
failure: 'prices on shard 1: expected \[\], actual \[\(7,'
