issue: "After an upgrade from 0.4.0, the Kafka task fails at a new table whose name was dropped before the connector existed, if the log has been pruned since the shard's first named reader connected."
failure: 'actual: [12] failed tasks.*replaces the rows of table coupon'
