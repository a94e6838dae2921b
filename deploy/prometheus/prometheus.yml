# Scrapes one Schemalog cluster. Paths are relative to this file; see docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - schemalog-alerts.yml

scrape_configs:
  - job_name: schemalog
    file_sd_configs:
      - files: [schemalog-targets.json]
    basic_auth:
      username: monitor
      password_file: monitor.secret
    # Uncomment for a cluster with TLS, as every cluster on several machines is.
    # tls_config:
    #   ca_file: ca.pem
