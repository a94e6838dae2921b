issue: 'A statement that is about to end commits an errant GTID on a MySQL primary that was paused during its failover.'
failure: 'expected none, actual [0-9a-f]{8}-'
racy: true
