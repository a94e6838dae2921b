issue: "A Kafka sink fills a new column with the wrong default if another shard has that column from `CREATE TABLE` with a different default, or if a cut-over's copy got another default after it was filled."
failure: 'actual: 0 failed tasks'
