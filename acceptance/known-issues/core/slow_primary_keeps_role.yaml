issue: 'A primary whose links to both replicas are slow is not replaced while it sends a large entry, and the shard''s statements fail meanwhile.'
failure: 'small INSERT within 30 s: expected True, actual False'
racy: true
