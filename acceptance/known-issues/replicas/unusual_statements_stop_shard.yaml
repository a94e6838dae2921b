issue: 'Statement-format DML in another database, a non-UTF-8 comment, `DECIMAL(10.2)`, `YEAR UNSIGNED`, and some date and gbk defaults stop a MySQL shard.'
failure: 'expected following, actual stopped \(cannot follow transaction'
