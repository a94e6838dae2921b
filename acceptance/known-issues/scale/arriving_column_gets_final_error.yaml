issue: 'A column or table that is yet to reach a shard can get a final error, after a cut-over or pruning.'
failure: '''orders:1'': OperationalError\(1054'
