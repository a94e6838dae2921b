issue: 'On MySQL, a rollout that adds an index on a foreign key''s column stays `queued`.'
failure: 'r1 queued: saved on 0 of 1'
