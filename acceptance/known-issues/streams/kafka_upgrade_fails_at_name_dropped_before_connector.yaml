issue: "After an upgrade from 0.4.0, the Kafka task fails at a new table whose name was dropped before the connector existed."
failure: 'actual: [12] failed tasks.*replaces the rows of table coupon'
