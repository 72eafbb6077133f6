# Every replica reports on the whole fleet, so any one of them is enough for the alerts.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: hopfleet
    scrape_interval: 15s
    scheme: https
    authorization:
      credentials_file: credentials/read.token
    tls_config:
      ca_file: credentials/ca.pem
      server_name: coordinator.hopfleet.invalid
    static_configs:
      - targets:
          - a.hopfleet.example:8400
          - b.hopfleet.example:8400
          - c.hopfleet.example:8400
