# Prometheus rules for factd. They assume one cluster, scraped as the job "factd".
groups:
  - name: factd
    rules:
      - record: factd:replica_lag_entries
        expr: max without (instance) (factd_replica_applied_index) - ignoring (instance) group_right factd_replica_applied_index

      - alert: FactdNodeDown
        expr: up{job="factd"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."

      # Every other rule needs the series of a running node.
      - alert: FactdAllNodesDown
        expr: max(up{job="factd"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node answers scrapes."

      - alert: FactdNodeNotReady
        expr: factd_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is catching up or cannot reach a majority."

      - alert: FactdNodeDegraded
        expr: factd_degraded == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is slow or isolated, and has handed over its leaderships."

      # A shard without a running replica has no series of its own.
      - alert: FactdGroupHasNoLeader
        expr: max by (group) (factd_replica_leader or 0 * factd_shard_exists) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} has no leader."

      # Nodes are scraped at different times, so a busy replica appears to lag without doing so.
      - alert: FactdReplicaLagging
        expr: factd_replica_applied_index < ignoring (instance) group_left max without (instance) (factd_replica_applied_index offset 2m)
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is over 2 minutes behind in group {{ $labels.group }}."

      - alert: FactdRepairsStalled
        expr: sum by (cause) (factd_repairs_stalled) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards have stale facts and commit none. The cause is {{ $labels.cause }}."

      - alert: FactdRepairsSlow
        expr: max by (function) (factd_oldest_stale_seconds) > 60
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A fact of {{ $labels.function }} has been stale for over a minute."

      - alert: FactdNoWorker
        expr: sum by (function) (factd_stale_facts) > 0 and max by (function) (factd_workers) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No worker has the current version of {{ $labels.function }}."

      - alert: FactdFactsFailed
        expr: sum by (function) (factd_failed_facts) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} facts of {{ $labels.function }} are FAILED."

      # As when a feed has stopped, and its records have expired.
      - alert: FactdManyFactsFailed
        expr: sum(factd_failed_facts) > 0.1 * sum(max by (shard) (factd_facts))
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} facts are FAILED, which is over a tenth of all."

      - alert: FactdLeasesExpiring
        expr: sum(rate(factd_rejections_total{cause="LEASE_EXPIRED"}[5m])) > 0.01 * sum(rate(factd_commits_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Results under expired leases exceed 1% of commits."

      - alert: FactdSubscriberAbsent
        expr: sum by (subscription) (factd_subscription_lag) > 0 and max by (subscription) (factd_subscription_consumers) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Subscription {{ $labels.subscription }} has notices and no consumer."

      - alert: FactdConsumerStalled
        expr: max by (subscription) (factd_subscription_stalled_consumers) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A connected consumer of {{ $labels.subscription }} has stopped acknowledging."

      - alert: FactdOutboxFilling
        expr: max by (shard) (factd_outbox_bytes / factd_outbox_quota_bytes) > 0.7
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The outbox of shard {{ $labels.shard }} is over 70% of its quota."

      - alert: FactdRepairsBlocked
        expr: max by (subscription) (factd_subscription_blocking) == 1
        labels: { severity: critical }
        annotations:
          summary: "Subscription {{ $labels.subscription }} has filled an outbox, and repairs have stopped."

      - alert: FactdSourceStopped
        expr: max by (source) (factd_source_up) == 0
        labels: { severity: critical }
        annotations:
          summary: "Source {{ $labels.source }} has stopped or lags, so its evidence may be outdated."

      - alert: FactdDiskStalled
        expr: factd_disk_stalled == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A write or sync on {{ $labels.instance }} does not return."

      - alert: FactdDiskFilling
        expr: factd_disk_free_bytes / factd_disk_size_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 15% free."

      - alert: FactdCertificateExpiring
        expr: factd_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
