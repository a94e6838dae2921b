issue: "With a time in `start`, a canary's narrowing of a column fails the Kafka tasks although the sink has the finer type, if the table had only updates before the connector's restart."
failure: 'actual: [12] failed tasks, .*Shards have created column amount'
racy: true
