# Each alert, with series that fire it and series that must not. MonitoringTest runs these with promtool.
rule_files: [schemalog-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'schemalog_certificate_expiry_timestamp_seconds{node="router0"}', values: '2593200x60'}
      - {series: 'schemalog_certificate_expiry_timestamp_seconds{node="router1"}', values: '0x60'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SchemalogCertificateExpiring", alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - expr: count(ALERTS{alertname="SchemalogCertificateExpiring", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="schemalog",node="router0"}', values: '0x60'}
      - {series: 'up{job="schemalog",node="router1"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogNodeDown", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{node="router0"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="schemalog",shard="0"}', values: '0x60'}
      - {series: 'up{job="schemalog",shard="1"}', values: '1x60'}
      - {series: 'up{job="schemalog",node="router0"}', values: '1x60'}
      - {series: 'schemalog_server_role{shard="1",role="primary"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogShardWithoutPrimary", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{shard="0"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_router_query_duration_seconds_bucket{le="0.05"}', values: '0+980x60'}
      - {series: 'schemalog_router_query_duration_seconds_bucket{le="0.1"}', values: '0+1000x60'}
      - {series: 'schemalog_router_query_duration_seconds_bucket{le="+Inf"}', values: '0+1000x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogHighLatency", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_router_errors_total{error="no_primary"}', values: '0+5x60'}
      - {series: 'schemalog_router_query_duration_seconds_count', values: '0+1000x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogQueriesFailing", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_rollout_shards{rollout="r1",state="saved"}', values: '3x60'}
      - {series: 'schemalog_rollout_status{rollout="r1",status="running"}', values: '1x60'}
      - {series: 'schemalog_rollout_shards{rollout="r2",state="saved"}', values: '0+1x60'}
      - {series: 'schemalog_rollout_status{rollout="r2",status="running"}', values: '1x60'}
      - {series: 'schemalog_rollout_shards{rollout="r3",state="saved"}', values: '3x60'}
      - {series: 'schemalog_rollout_status{rollout="r3",status="paused"}', values: '1x39 stale'}
      - {series: 'schemalog_rollout_status{rollout="r3",status="running"}', values: '_x40 1x20'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogRolloutStuck", alertstate="firing"})
        eval_time: 45m
        exp_samples: [{labels: '{rollout="r1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_stream_reader_connected{reader="billing",shard="0",node="shard0-a"}', values: '0x60'}
      - {series: 'schemalog_stream_reader_connected{reader="search",shard="0",node="shard0-a"}', values: '0x60'}
      - {series: 'schemalog_stream_reader_connected{reader="search",shard="0",node="shard0-c"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogReaderDisconnected", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{reader="billing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_stream_oldest_index{shard="0"}', values: '100x60'}
      - {series: 'schemalog_stream_reader_index{reader="billing",shard="0"}', values: '99x60'}
      - {series: 'schemalog_stream_reader_index{reader="search",shard="0"}', values: '100x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogReaderPositionPruned", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{reader="billing"}', value: 1}]
  # A first burst and a slow trickle; one typing error is no incident.
  - interval: 1m
    input_series:
      - {series: 'schemalog_router_errors_total{error="no_such_table"}', values: '0x9 40x50'}
      - {series: 'schemalog_router_errors_total{error="unknown_column"}', values: '0+3x60'}
      - {series: 'schemalog_router_errors_total{error="wrong_value_count"}', values: '0x9 1x50'}
      - {series: 'schemalog_router_errors_total{error="duplicate_key"}', values: '0+100x60'}
    promql_expr_test:
      - expr: count by (error) (ALERTS{alertname="SchemalogQueriesDoNotFitSchema", alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{error="no_such_table"}', value: 1}, {labels: '{error="unknown_column"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_router_unavailable_shards{node="1"}', values: '1x60'}
      - {series: 'schemalog_router_unavailable_shards{node="2"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogRouterCannotServe", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{node="1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_server_role{node="1",role="recovering"}', values: '1x60'}
      - {series: 'schemalog_server_role{node="2",role="recovering"}', values: '_x10 1x50'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogServerRecovering", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{node="1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_server_lag_seconds{node="1"}', values: '121x60'}
      - {series: 'schemalog_server_lag_seconds{node="2"}', values: '90x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogReplicaLagging", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{node="1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_server_stored_bytes{shard="1"}', values: '86x60'}
      - {series: 'schemalog_server_stored_bytes{shard="2"}', values: '84x60'}
      - {series: 'schemalog_server_storage_limit_bytes{shard="1"}', values: '100x60'}
      - {series: 'schemalog_server_storage_limit_bytes{shard="2"}', values: '100x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogStorageNearlyFull", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{shard="1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_rollout_status{rollout="r1",status="failed"}', values: '1x60'}
      - {series: 'schemalog_rollout_status{rollout="r2",status="paused"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogRolloutFailed", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{rollout="r1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_rollout_status{rollout="r1",status="paused"}', values: '1x1500'}
      - {series: 'schemalog_rollout_status{rollout="r2",status="paused"}', values: '_x100 1x1400'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogRolloutLeftPaused", alertstate="firing"})
        eval_time: 1450m
        exp_samples: [{labels: '{rollout="r1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_router_drifted_tables{node="1"}', values: '1x60'}
      - {series: 'schemalog_router_drifted_tables{node="2"}', values: '0x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogSchemaDrift", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_stream_reader_lag_seconds{reader="1"}', values: '301x60'}
      - {series: 'schemalog_stream_reader_lag_seconds{reader="2"}', values: '299x60'}
    promql_expr_test:
      - expr: count by (node, shard, rollout, reader) (ALERTS{alertname="SchemalogReaderLagging", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{reader="1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'schemalog_mysql_source_state{shard="0",state="stopped"}', values: '1x60'}
      - {series: 'schemalog_mysql_source_state{shard="1",state="following"}', values: '1x60'}
      - {series: 'schemalog_mysql_pending_seconds{shard="0"}', values: '9x60'}
      - {series: 'schemalog_mysql_pending_seconds{shard="1"}', values: '11x60'}
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertname="SchemalogMysqlNotFollowed", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{shard="0"}', value: 1}]
      - expr: count by (shard) (ALERTS{alertname="SchemalogMysqlChangePending", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{shard="1"}', value: 1}]
