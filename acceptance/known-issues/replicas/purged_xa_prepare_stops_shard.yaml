issue: 'A purged `XA PREPARE` of another database stops the shard.'
failure: 'has purged the binary log'
