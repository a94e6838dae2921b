issue: 'Kafka''s `start=earliest` fails on 1,000 MySQL tables.'
failure: 'RecordTooLargeException'
