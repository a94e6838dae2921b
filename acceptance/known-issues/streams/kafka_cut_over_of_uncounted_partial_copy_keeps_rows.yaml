issue: 'Kafka sinks keep the rows that a cut-over has not copied (`pt-online-schema-change --where`) if the copy''s creation is pruned, or the connector has no [row count](docs/kafka.md#cut-overs), as for a table that 0.4.0 has sent.'
failure: 'actual: 0 failed tasks, and \[\(1, 7\)'
