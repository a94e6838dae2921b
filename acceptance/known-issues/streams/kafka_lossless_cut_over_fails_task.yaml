issue: 'A cut-over from `utf8mb3_bin` to `utf8mb4_bin` fails the Kafka task if a text column is unique.'
failure: 'actual: 1 failed tasks.*replaces the rows'
