issue: 'If a column or table was dropped under the Kafka connector of 0.4.0 and returns after the upgrade, its sink keeps the former values or rows.'
failure: 'actual: 0 failed tasks'
