issue: 'The history can be wrong about a foreign key''s index, and later DDL on that index stops the shard.'
failure: 'in MySQL=False, in schema show=True'
