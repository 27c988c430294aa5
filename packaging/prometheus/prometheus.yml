# Scrapes the cluster of docs/deployment.md. The alert rules depend on these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: mirrorvol-node
    static_configs:
      - targets: ["store-1:7811", "store-2:7811", "store-3:7811"]
  - job_name: mirrorvol-controller
    static_configs:
      - targets: ["store-1:7481", "store-2:7481", "store-3:7481"]
  - job_name: mirrorvol-gateway
    static_configs:
      - targets: ["hypervisor-1:7821", "hypervisor-2:7821"]
  - job_name: mirrorvol-etcd
    static_configs:
      - targets: ["store-1:2381", "store-2:2381", "store-3:2381"]
