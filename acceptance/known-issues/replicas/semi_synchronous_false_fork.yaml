issue: 'A waiting semi-synchronous commit can stop the shard with a false fork.'
failure: 'the reason of a stop is fork'
racy: true
