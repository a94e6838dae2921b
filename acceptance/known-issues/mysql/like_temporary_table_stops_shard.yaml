issue: '`CREATE TABLE ... LIKE` a temporary table with non-ASCII labels, in a latin1 session, stops the shard.'
failure: 'its table map contradicts the history'
