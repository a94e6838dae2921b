# Alert rules for one Schemalog cluster. They need the labels that "schemalog cluster targets" gives.
groups:
  - name: schemalog
    rules:
      - alert: SchemalogNodeDown
        expr: >-
          up{job="schemalog"} == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.node }} does not answer"
          description: "Run 'schemalog cluster start {{ $labels.node }}' on its machine."

      - alert: SchemalogCertificateExpiring
        expr: >-
          min(schemalog_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The nodes' certificate expires in {{ $value | humanizeDuration }}"
          description: "Renew it node by node, starting with 'schemalog cluster reissue-certificates --step prepare'."

      - alert: SchemalogShardWithoutPrimary
        expr: >-
          count by (shard) (up{job="schemalog", shard!=""})
          unless count by (shard) (schemalog_server_role{role="primary"})
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "Shard {{ $labels.shard }} has no primary"
          description: "Run 'schemalog status', and start the shard's servers that are down."

      - alert: SchemalogRouterCannotServe
        expr: >-
          schemalog_router_unavailable_shards > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.node }} cannot reach {{ $value }} shard(s)"
          description: "Its /health names the shards. If they have primaries, check the network."

      - alert: SchemalogHighLatency
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(schemalog_router_query_duration_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The p99 query latency is {{ $value | humanizeDuration }}"
          description: "If a rollout is running, 'schemalog rollout pause' shows whether it is the cause."

      - alert: SchemalogQueriesFailing
        expr: >-
          sum(rate(schemalog_router_errors_total{error=~"schema_mismatch|no_primary|overloaded|outcome_unknown|partial_failure|table_full"}[5m]))
          / sum(rate(schemalog_router_query_duration_seconds_count[5m])) > 0.001
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value | humanizePercentage }} of queries fail for a reason in the cluster"
          description: "The dashboard shows the errors by name. Run 'schemalog status'."

      # A count, since one broken table among thousands is a tiny share of the queries.
      - alert: SchemalogQueriesDoNotFitSchema
        expr: >-
          sum by (error) (increase(schemalog_router_errors_total{error=~"no_such_table|unknown_column|no_default_for_column|wrong_value_count"}[5m])) >= 10
        labels:
          severity: critical
        annotations:
          summary: "{{ $value | humanize }} statements failed with {{ $labels.error }} in 5 minutes"
          description: "An application expects another schema; 'schemalog statements' names the tables and clients. See 'schemalog rollout list', and revert the change or deploy the application that fits it."

      - alert: SchemalogServerRecovering
        expr: >-
          schemalog_server_role{role="recovering"} == 1
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.node }} has been recovering for 15 minutes"
          description: "It needs both other servers of its shard. Start or replace the one that is down."

      - alert: SchemalogReplicaLagging
        expr: >-
          schemalog_server_lag_seconds > 120
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.node }} is {{ $value | humanizeDuration }} behind"
          description: "Run 'schemalog status' to see whether it has an apply delay."

      - alert: SchemalogStorageNearlyFull
        expr: >-
          max by (shard) (schemalog_server_stored_bytes / schemalog_server_storage_limit_bytes) > 0.85
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Shard {{ $labels.shard }} uses {{ $value | humanizePercentage }} of its storage"
          description: "Delete data or raise server_heap, before writes fail with error 1114."

      - alert: SchemalogRolloutFailed
        expr: >-
          max by (rollout) (schemalog_rollout_status{status="failed"})
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Rollout {{ $labels.rollout }} has failed"
          description: "Run 'schemalog rollout show {{ $labels.rollout }}', then resume, cancel or revert it."

      - alert: SchemalogRolloutStuck
        expr: >-
          max by (rollout) (schemalog_rollout_shards{state="saved"})
          == max by (rollout) (schemalog_rollout_shards{state="saved"} offset 30m)
          and max by (rollout) (schemalog_rollout_status{status=~"running|pausing|cancelling"})
          unless max by (rollout) (max_over_time(schemalog_rollout_status{status=~"queued|paused|failed"}[30m]))
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "No shard has saved rollout {{ $labels.rollout }} for 30 minutes"
          description: "'schemalog rollout show {{ $labels.rollout }}' says what it waits for."

      - alert: SchemalogRolloutLeftPaused
        expr: >-
          max by (rollout) (schemalog_rollout_status{status="paused"})
        for: 24h
        labels:
          severity: warning
        annotations:
          summary: "Rollout {{ $labels.rollout }} has been paused for a day"
          description: "Later changes of its tables wait for it. Resume, cancel or revert it."

      - alert: SchemalogSchemaDrift
        expr: >-
          max(schemalog_router_drifted_tables) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} table(s) differ between shards with no rollout"
          description: "'schemalog schema diff' names the shards. With --repair it prints a script: read it before you run it."

      - alert: SchemalogReaderLagging
        expr: >-
          max by (reader) (schemalog_stream_reader_lag_seconds) > 300
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Stream reader {{ $labels.reader }} is {{ $value | humanizeDuration }} behind"
          description: "It must resume within log_retention, or start again from a snapshot."

      - alert: SchemalogReaderDisconnected
        expr: >-
          count by (reader) (max by (reader, shard) (schemalog_stream_reader_connected) == 0)
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Stream reader {{ $labels.reader }} is not reading {{ $value }} shard(s)"
          description: "Start it, or remove it with 'schemalog reader forget' if it is retired."

      - alert: SchemalogReaderPositionPruned
        expr: >-
          count by (reader) (max by (reader, shard) (schemalog_stream_reader_index)
          < on (shard) group_left () max by (shard) (schemalog_stream_oldest_index))
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} shard(s) have pruned the position of stream reader {{ $labels.reader }}"
          description: "Rebuild its consumer with '--from snapshot'."

      # These two fire only in a cluster that follows MySQL.
      - alert: SchemalogMysqlNotFollowed
        expr: >-
          max by (shard) (schemalog_mysql_source_state{state=~"stopped|waiting"}) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "Shard {{ $labels.shard }} does not follow MySQL"
          description: "'schemalog status' has the cause. Remove it, or run 'schemalog cluster resync'."

      - alert: SchemalogMysqlChangePending
        expr: >-
          max by (shard) (schemalog_mysql_pending_seconds) > 10
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "No MySQL replica of shard {{ $labels.shard }} executes its primary's changes"
          description: "History and streams wait until one does. See 'schemalog status'."
