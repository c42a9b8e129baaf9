# Scrapes every node and the archiver. Copy docs/alerts.yml and the cluster's tls/ca.pem into this
# file's folder, and list your own nodes. The alerts and the dashboard need the jobs' names
# and the label `site`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml
  - archiver-alerts.yml

scrape_configs:
  - job_name: escrow
    scheme: https # /metrics takes no token.
    tls_config:
      ca_file: ca.pem
    static_configs:
      - targets: ["10.0.0.1:8100", "10.0.0.2:8100", "10.0.0.3:8100"]
        labels: {site: iad}
      - targets: ["10.1.0.1:8100", "10.1.0.2:8100", "10.1.0.3:8100"]
        labels: {site: fra}

  - job_name: escrow-archive
    static_configs: # The archiver's --listen. With --certificate, add scheme and tls_config.
      - targets: ["127.0.0.1:8400"]
