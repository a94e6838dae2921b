issue: 'The status page ignores stopped MySQL appliers, shows a stopped shard''s schema as current, and misreports whether MySQL serves.'
failure: '(appliers|schema|servers|writes): wrong; expected'
