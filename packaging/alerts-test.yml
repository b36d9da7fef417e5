# Run with: promtool test rules packaging/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy, busy cluster fires nothing
    interval: 1m
    input_series:
      - { series: 'factd_repairs_stalled{shard="0",cause="NO_LEASES"}', values: 0x20 }
      - { series: 'factd_subscription_stalled_consumers{subscription="audit"}', values: 0x20 }
      - { series: 'up{job="factd",instance="a"}', values: 1x20 }
      - { series: 'factd_ready{instance="a"}', values: 1x20 }
      - { series: 'factd_replica_leader{group="root",instance="a"}', values: 1x20 }
      - { series: 'factd_replica_leader{group="root",instance="b"}', values: 0x20 }
      - { series: 'factd_replica_applied_index{group="root",instance="a"}', values: 50000+100000x20 }
      - { series: 'factd_replica_applied_index{group="root",instance="b"}', values: 0+100000x20 }
      - { series: 'factd_stale_facts{function="quote"}', values: 9000x20 }
      - { series: 'factd_workers{function="quote"}', values: 4x20 }
      - { series: 'factd_oldest_stale_seconds{function="quote"}', values: 3x20 }
      - { series: 'factd_commits_total{shard="0"}', values: 0+1000x20 }
      - { series: 'factd_rejections_total{shard="0",cause="LEASE_EXPIRED"}', values: 0+1x20 }
      - { series: 'factd_subscription_lag{subscription="audit"}', values: 5x20 }
      - { series: 'factd_subscription_consumers{subscription="audit"}', values: 1x20 }
      - { series: 'factd_certificate_expiry_timestamp_seconds{instance="a"}', values: 9000000x20 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 20m
        exp_samples: []
      - expr: factd:replica_lag_entries{instance="b"}
        eval_time: 20m
        exp_samples:
          - { labels: 'factd:replica_lag_entries{group="root",instance="b"}', value: 50000 }

  - name: a shard without a running replica has no leader
    interval: 1m
    input_series:
      - { series: 'factd_shard_exists{group="shard-0",instance="a"}', values: 1x20 }
      - { series: 'factd_shard_exists{group="shard-1",instance="a"}', values: 1x20 }
      - { series: 'factd_replica_leader{group="shard-0",instance="b"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="FactdGroupHasNoLeader",group="shard-1"}', value: 1 }

  - name: a cluster without a running node fires a critical alert
    interval: 1m
    input_series:
      - { series: 'up{job="factd",instance="a"}', values: 0x20 }
      - { series: 'up{job="factd",instance="b"}', values: 1x10 0x9 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{severity="critical"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="FactdAllNodesDown"}', value: 1 }

  - name: many FAILED facts fire a critical alert, and a few do not
    interval: 1m
    input_series:
      - { series: 'factd_facts{shard="0",instance="a"}', values: 6000x20 }
      - { series: 'factd_facts{shard="0",instance="b"}', values: 6000x20 }
      - { series: 'factd_failed_facts{shard="0",function="quote"}', values: 500x10 1000x9 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{severity="critical"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 13m
        exp_samples:
          - { labels: '{alertname="FactdManyFactsFailed"}', value: 1 }

  - name: each fault fires its alert
    interval: 1m
    input_series:
      - { series: 'factd_repairs_stalled{shard="0",cause="NO_LEASES"}', values: 1x20 }
      - { series: 'factd_subscription_stalled_consumers{subscription="audit"}', values: 1x20 }
      - { series: 'factd_degraded{instance="a"}', values: 1x20 }
      - { series: 'up{job="factd",instance="c"}', values: 0x20 }
      - { series: 'factd_ready{instance="a"}', values: 0x20 }
      - { series: 'factd_replica_leader{group="root",instance="a"}', values: 0x20 }
      - { series: 'factd_replica_applied_index{group="root",instance="a"}', values: 0+10x20 }
      - { series: 'factd_replica_applied_index{group="root",instance="b"}', values: 5x20 }
      - { series: 'factd_stale_facts{function="quote"}', values: 9000x20 }
      - { series: 'factd_failed_facts{function="quote"}', values: 1x20 }
      - { series: 'factd_workers{function="quote"}', values: 0x20 }
      - { series: 'factd_oldest_stale_seconds{function="quote"}', values: 0+60x20 }
      - { series: 'factd_commits_total{shard="0"}', values: 0+1000x20 }
      - { series: 'factd_rejections_total{shard="0",cause="LEASE_EXPIRED"}', values: 0+100x20 }
      - { series: 'factd_subscription_lag{subscription="audit"}', values: 5x20 }
      - { series: 'factd_subscription_consumers{subscription="audit"}', values: 0x20 }
      - { series: 'factd_subscription_blocking{subscription="audit"}', values: 1x20 }
      - { series: 'factd_outbox_bytes{shard="0"}', values: 100x20 }
      - { series: 'factd_outbox_quota_bytes{shard="0"}', values: 100x20 }
      - { series: 'factd_disk_stalled{instance="a"}', values: 1x20 }
      - { series: 'factd_source_up{source="erp"}', values: 0x20 }
      - { series: 'factd_disk_free_bytes{instance="a"}', values: 10x20 }
      - { series: 'factd_disk_size_bytes{instance="a"}', values: 100x20 }
      - { series: 'factd_certificate_expiry_timestamp_seconds{instance="a"}', values: 86400x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="FactdAllNodesDown"}', value: 1 }
          - { labels: '{alertname="FactdNodeDown"}', value: 1 }
          - { labels: '{alertname="FactdNodeNotReady"}', value: 1 }
          - { labels: '{alertname="FactdNodeDegraded"}', value: 1 }
          - { labels: '{alertname="FactdGroupHasNoLeader"}', value: 1 }
          - { labels: '{alertname="FactdReplicaLagging"}', value: 1 }
          - { labels: '{alertname="FactdRepairsSlow"}', value: 1 }
          - { labels: '{alertname="FactdRepairsStalled"}', value: 1 }
          - { labels: '{alertname="FactdConsumerStalled"}', value: 1 }
          - { labels: '{alertname="FactdNoWorker"}', value: 1 }
          - { labels: '{alertname="FactdFactsFailed"}', value: 1 }
          - { labels: '{alertname="FactdLeasesExpiring"}', value: 1 }
          - { labels: '{alertname="FactdSubscriberAbsent"}', value: 1 }
          - { labels: '{alertname="FactdOutboxFilling"}', value: 1 }
          - { labels: '{alertname="FactdRepairsBlocked"}', value: 1 }
          - { labels: '{alertname="FactdSourceStopped"}', value: 1 }
          - { labels: '{alertname="FactdDiskStalled"}', value: 1 }
          - { labels: '{alertname="FactdDiskFilling"}', value: 1 }
          - { labels: '{alertname="FactdCertificateExpiring"}', value: 1 }
